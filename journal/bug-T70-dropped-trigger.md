# T70: a dropped replica trigger kept its table on the slow path

**Found by** CI: `CollisionRecoveryIT.appliesAnImportOfWhichEveryRowCollides` missed its 2 minutes once an earlier test created and dropped a
replica trigger on the same table.

**Wrong guess.** A join that had turned quadratic. The server's log had no statement above 150 ms, but about 15 statements for each row.

**Cause.** Only `ALTER TABLE` and `CREATE INDEX` raised the catalog's version. After `DROP TRIGGER`, the agent still applied each change by
itself and refused snapshots, until other DDL or a restart.

**Fix.** `DROP TRIGGER` and `DROP FUNCTION` raise the version if their transaction holds the exclusive lock of a replicated table.

**Test.** `CatalogCacheIT.noticesADroppedReplicaTrigger`.

**Cost.** Each such command reads `pg_locks`.
