# L310: a block of keys that was reserved after a restore repeats earlier keys (open)

**Found by** the tester of clients, also with Hibernate 6.6. After the restore of a dump, the application reserved 50 stale keys and got
`40001`. Once the agent had started, its retries used the rest of that block and committed. 47 earlier customers became conflict losers.

**Cause.** The check of [L8](bug-L8-keys-after-restore.md) ends when the agent has removed the signs of the restore.

**Failed attempt.** In a running office, `may_be_restored` and `is_stale_key` were changed to last for the restored incarnation, with
`restored_origin` set by hand, because the restore of that dump had not set it. The stale key was then refused. But so was deleting a row
from before the backup and inserting it again, at each retry. That would last until the next incarnation, and so would the check's work for each row.

The check cannot be narrowed to the stale blocks, because the application calls `nextval` before any code of Rowship can read the
restored value. A time limit does not help, because an application keeps its block for as long as it runs.

The manual now says to start the agent first, or to restart such an application. **Case.** `reserved_keys_after_restore`.
