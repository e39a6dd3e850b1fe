# W275: a dump with an orphan restores without its foreign key (open)

**Found by** the tester of operator tools. `pg_restore` reports the error and continues. The office then accepts rows without a parent.

**Cause.** The key is marked as validated, so the dump's statement validates it.

**Rejected.** Marking the key `NOT VALID` while it has an orphan needs writes to `pg_constraint`.

**Attempt, reverted (6338a62a).** Every 5 s the agent recorded its office's validated foreign keys in a table that the dump carried. In another
database, `RestoredForeignKeys` added each missing key that had an orphan as `NOT VALID`, before replication started. That could not cover a
partitioned table before PostgreSQL 18, an unrelated owner's table, or an older dump. The tester of this fix found two regressions:

- `Engine.start` waited for the tables' locks before it opened any link, in unlimited attempts of up to 800 ms. Overlapping write transactions of
  2 to 3 s kept the office disconnected, and `status` blamed the network.
- The database's identity came from `pg_control_system()`. Where PUBLIC may not execute it, the agent restarted in a loop, without any restore.

Both are worse than a missing key that `pg_restore` reports and one statement adds.

**Suggested correction**, not tried. Let only apply wait for the keys, and show that wait in `status`. Identify the database without
a function that the agent's role may lack. Restore the key's comment too, which the [fix script's cascade](bug-L260-cascade-along-another-key.md) needs.

The runbook now has the remedy, after which the key was enforced and `doctor`, `verify` and a migration passed. The case is `dump_with_orphan`.
