# C2: capture's sort exhausted the heap at each start

**Found by** the testers of clients and of stress.

**How it showed.** A transaction with one nested update and 14 rows of 17 MB ended the origin's agent with `OutOfMemoryError`.
The slot replayed it after each start, so the office shipped nothing more.

**Cause.** The external sort merged all runs at once and held one block of each. A run has 16 MB and a block at least one row,
so with large rows the two merges held the whole transaction twice.

**Fix.** Values of over 32 KB are written to the sort's file once, and read only when their block is emitted. Each 128 runs are
merged into one, so the heap grows with the logarithm of the transaction. The transaction is still in the slot, so a stuck
office needs only the new agent.

**Tests.** `NestedStatementIT.sortsLargeRowsInBoundedMemory`, `SortUpgradeIT`, `ChangeSorterTest`.

**Cost.** Not measured. Large values are uncompressed in `java.io.tmpdir`, but stored once instead of twice.
