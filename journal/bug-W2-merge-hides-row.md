# W2: a merge in place hid an existing row from writers

**Found by** the tester of snapshots.

**Symptom.** Two rows had exchanged their unique values at the sender. During the merge, an `UPDATE` of one found no row, and an
insert that references it failed with `23503`.

**Cause.** The first row's new version collides with the second row's outdated one. The merge evicts that, and inserts its new
version later in the same transaction. A writer that waits for the deleted row's lock does not see the inserted one.

**Fix.** At its first collision in a table, the merge takes `EXCLUSIVE` on that table (`CollisionLocks`). Later writers then wait
for the table, and take their MVCC snapshot after the commit. A writer that already waits for a row holds a conflicting table lock,
so the merge rolls back, and its next attempt locks the table first.

**Rejected.** Postponing the colliding row does not resolve a cycle, and a column that is `NOT NULL` has no free temporary value.

**Test.** `ExchangeFallbackIT.writerFindsRowThatMergeEvictsAndReplaces`.

**Cost.** All writers of such a table wait for the merge, not only those of its rows, and the merge waits for their open transactions.
