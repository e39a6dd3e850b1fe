# W275: a dump with an orphan restores without its foreign key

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

## Outcome in 0.4.0: fixed on PostgreSQL 18, and a limit before

[Plain tables](orphans.md) were fixed first. A partitioned table's keys are now marked `NOT VALID` on 18, with those of its partitions. The objection
was that `join` then fails for a child on 15. `DumpScript.validatePartitionedForeignKeys` removes the flag there, where the tables are empty.
Test: `PartitionedOrphanIT`.

**Why no design removes the rest.** On 15 to 17:

1. An orphan cannot be prevented, since two offline offices make it together. Deleting it automatically would lose a saved edit.
2. `pg_dump` writes the key as one `ALTER TABLE` on the partitioned table, after the rows. With `NOT VALID`, the server refuses that statement.
   Without it, the server validates the rows, and fails at the orphan.
3. The dump creates event triggers after foreign keys, so no code of Rowship can act on that statement.

So the statement fails as long as the key is declared on the partitioned table. What is left are changes of the application's schema, and repairs afterwards:

| Option | Why not |
|---|---|
| Replace the key by one `NOT VALID` key on each partition | The declared key disappears, so a migration that drops or renames it fails, and schema tools report it as missing |
| Add the key after the restore, from the agent or the refresh of a materialized view | `pg_restore` has failed by then, and `--single-transaction` has rolled back. The server accepts the key only while the orphans are taken out, under an exclusive lock. The simpler attempt above kept offices disconnected |
| Refuse writes until the key is back | The remedy is itself a write: insert the parent, or change the orphan. Each write would pay for a catalog check |

**The default** is loud at each step: `pg_restore` exits with an error and prints the statement, `wait` fails, and `status` and `doctor` print the
remedy. No row is lost, and the key cannot be added until each orphan that was written meanwhile is corrected. A key that was created before an upgrade to 18
stays valid until the next `ALTER TABLE` of its table. Test: `OrphanIT.waitFailsUntilARestoredPartitionedTableHasItsForeignKey`.
