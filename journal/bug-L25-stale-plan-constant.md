# L25: a COPY that waited for DDL left a stale answer in its session's plans

**Found by** the tester of drivers and clients.

**How it showed.** After a `COPY` had waited for `CREATE INDEX`, its session's inserts locked no key, and a concurrent insert at
another office left the copies different. After it had waited for a new partition or `table add`, each insert of the session failed.

**Cause.** `COPY` takes its snapshot before it waits for the table's lock. The triggers' `IMMUTABLE` functions read the catalog
under that snapshot while they were planned, after the DDL's invalidation had been processed.

**Fix.** Each is now a wrapper of a `VOLATILE` function, which takes a new snapshot at `READ COMMITTED`. `has_statistics` reads a
setting that a reload can change, and is now `STABLE`. `get_origin` and `refuse_before_first_copy` cannot store a stale answer.

**Test.** `CaptureSessionIT.copyThatWaitedForAnIndexLeavesInsertsLockingTheirKeys`.

**Cost.** Each counter of a small transaction reads one more setting; not measured.

## The same mistake in the checks for a table's functions

After a `REPEATABLE READ` transaction that preceded `table add`, an insert failed because its `token_condition` ran without the application's search path.
`has_condition_code`, `has_table_functions` and `get_planned_path` now wrap `VOLATILE` functions too. Above `READ COMMITTED`, the first raises `40001` for such
a snapshot, and the second is true, so that session looks up each inserted key's tombstone.

**Tests.** `CaptureSessionIT.oldSnapshotLeavesNoPlanThatIgnoresAConditionsFunction` and `oldSnapshotLeavesNoPlanThatIgnoresATablesFunction`.
