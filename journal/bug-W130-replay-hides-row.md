# W130: a replayed transaction hid an existing row from a writer

**Found by** the tester of the core. One office renumbered rows through temporary values, one of which another office's new row had.
`SELECT ... FOR UPDATE` of that row waited there, and then returned nothing.

**Cause.** Apply evicted the row and inserted it again in one transaction, and a waiting writer follows only the deleted version.
The fix of [W2](bug-W2-merge-hides-row.md) covered only snapshots.

**Fix.** Before it commits, each apply transaction that has reinserted such a row locks the table. A waiting writer makes that fail, and the
next attempt locks the table first. Looking for waiters instead was rejected, because one can arrive between the check and the commit.

**Test.** `CollisionRecoveryIT.writerFindsARowThatOneTransactionEvictsAndReturns`.

**Cost.** Such a transaction waits for the table's open writers, and later writers wait for it. So does one that evicts 10,000 rows, whose
keys are not all kept. Not measured.
