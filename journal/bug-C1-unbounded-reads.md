# C1: reads without a byte limit exhausted the heap at each start

**Found by** the testers of stress, snapshots, conflicts and known issues, in 12 cases. The design review listed 37 more places.

**Symptom.** The agent exited with `OutOfMemoryError`, and again after each start, because the work was durable. Small changes
sufficed if they met large stored rows, colliders, evicted rows or losers, or 50,000 ordinary rows in each of 12 batches.

**Cause.** `RowStore.readRows`, `TombstoneStore.readTombstones` and the collider query returned values for any list of keys, and
each caller had to partition its keys first. Most did not. The partitioner counted only `text` and `bytea`, no evicted values and
no keys, and nothing limited what several threads held together.

**Fix.**

- The stores return stamps. Values come only from `WinnerReader`, in groups of at most 1,024 keys and 1 MiB, or of one row.
- The server enforces the limit. Each key has an allowance, and the query returns the record's exact size in place of a larger
  record. Small rows thus take one query, and a row that grows during a lock wait cannot exceed the limit.
- `RowPartitioner` lets one thread at a time hold a group above 1 MiB. Its timeout of 30 s ends a deadlock with a database lock.
- Colliders and orphans are found as stamps, and their values are read when they are logged.
- An exchange also counts its saved versions, uncompressed. It, the merge in place and a repair count each key's losers.
- The scheduler starts no further oversized transaction while 100,000 changes are decoded.
- The server omits a merge function's results beyond 2 MiB, and they are requested again in groups. They travel as bytes.
- The console's comparison is computed and truncated in SQL. The sample archive reads one segment at a time.

Nothing stored has changed, so an office in a crash loop recovers when its new agent starts.

**One read remained.** `checksGrownOrphans` failed in a full CI run. `ViolationStore` sized its pages when a pass began, and then
read each page by key, including the larger entries that had been added to those keys meanwhile. The page's own query now stops
at 4 MiB, and the next one continues behind its last key.

**Rejected.** A size query before each read: the rows can grow between the two, most likely in the very transaction for whose lock
the read waits. Streaming every transaction above some row count: an inline block can hold 40,000 deletes, and has no chunks.

**Tests.** `BoundedMemoryIT`, with a heap of 128 MB. `SnapshotUpgradeIT` lets release 0.2.0 crash first.

**Cost.** A group with a row above its allowance is read twice, and the server builds that row twice. Conflicts of rows above
1 MiB are processed one at a time. A merge function is called again for results beyond the limit. None of this was timed.

**Still unbounded.** The stamps of one key's losers, and of one row's colliders, at about 300 bytes each. A column's default is
added to older changes after their batch was sized.
