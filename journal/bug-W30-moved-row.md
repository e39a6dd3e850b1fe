# W30: an old snapshot missed a row that a migration had moved to a new partition

**Found by** the tester of operations: in one `REPEATABLE READ` query, `count(*)` was 1, and 0 with a condition on the partition key.

**Cause.** The old snapshot has the row in the default partition, and the planner prunes that partition by the current catalog.

**Fix.** Each new partition that has received rows gets a planner check, like those of the first copy. It raises `40001` in a
`REPEATABLE READ` or `SERIALIZABLE` transaction whose snapshot lacks the partition. The agent drops it once no such snapshot remains.

**Rejected.** Waiting for old snapshots: a query takes its snapshot before it waits for the migration's lock. Frozen copies: an old
snapshot would have the row in both partitions.

**Test.** `MigrationReplayIT.refusesASnapshotThatLacksTheMovedRows`.

**Cost.** Such a transaction must be retried, also if it would have scanned all partitions. `READ COMMITTED` is exempt, because its
statement gets a new snapshot after the lock wait.

## `STABLE` functions under `READ COMMITTED`

Such a function keeps its statement's snapshot, so it still missed the row. The check now also raises `40001` if the innermost
function in the call stack is not `VOLATILE`. Raising in each nested query would also have failed triggers and foreign key checks that
had waited for the migration's lock, although those take a new snapshot.

The stack names a function without its schema, so a `VOLATILE` one with a `STABLE` namesake gets the error too.
Test: `MigrationReplayIT.refusesAStableFunctionWhoseStatementLacksTheMovedRows`.
