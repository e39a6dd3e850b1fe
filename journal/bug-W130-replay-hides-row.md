# W130: a replayed transaction hid an existing row from a writer

**Found by** the tester of the core. One office renumbered rows through temporary values, one of which another office's new row had.
`SELECT ... FOR UPDATE` of that row waited there, and then returned nothing.

**Cause.** Apply evicted the row and inserted it again in one transaction, and a waiting writer follows only the deleted version.
The fix of [W2](bug-W2-merge-hides-row.md) covered only snapshots.

**Fix.** Before it commits, each apply transaction that has reinserted such a row locks the table, if it is free. Otherwise it looks for a
session that waits for it. If there is one, it rolls back, and the next attempt locks the table first.

**The first fix always required the lock.** The next tester stopped a channel with one open transaction on an unrelated row. Short ones did
too, because the lock was taken before the attempt had raised its timeout.

**The second fix made a cycle.** The attempt held the table while it awaited an earlier batch that needed it. In the next tester's
load of colliding upserts, a writer waited 36 s. Such an attempt now awaits all earlier batches first. In one run of that load, the longest
of 5,671 transactions then took 1.1 s, and no cycle was seen. `RepeatedTableLockIT` holds the earlier batch in a trigger; without that wait,
its writer meets a lock timeout of 30 s.

**Open.** While another writer's transaction is open, one that reaches the row between that check and the commit still misses it.
A deferred replica trigger lengthens that interval, as in the case `writer_during_commit`.

**Tests.** `CollisionRecoveryIT.writerFindsARowThatOneTransactionEvictsAndReturns` and `lockOnAnotherRowDoesNotDelayAnEvictionWithItsReturn`.

**Cost.** The repeated attempt waits for the table's open writers, and later writers wait for it. Not measured.
