# A dump lost the saved rows of an extension's table

**Found by** the tester of reports: after `table add spatial_ref_sys`, a restore failed with `column "_counter" does not exist`.

**Cause.** `pg_dump` copies such a table's rows with the stamp columns, but leaves its definition to `CREATE EXTENSION`.

**Fix.** Such a table is an obstacle, so `init`, `join` and `table add` refuse it. `doctor` reports one that is already replicated.

**Rejected.** After `ALTER EXTENSION ... DROP TABLE`, a restore would create the table twice.

**Test.** `MigrationReplayIT.refusesToAddATableOfAnExtension`.

**Cost.** A network that replicates such a table must remove it before another office joins.
