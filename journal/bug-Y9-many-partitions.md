# Y9: a catch-up filled the lock table

**Found by** the tester of overload. A table had 1,095 partitions and three indexes. While 200,000 changes of one partition were applied, an application's queries
failed with `out of shared memory`, and the agent restarted.

**Cause.** An update by a list of keys prunes partitions only while it runs. So each parallel batch planned, locked and opened all 4,380 relations.

**Fix.**

- `PartitionWriter` looks up one key with a custom plan, which prunes before it locks, and writes all changes to that row's partition. The partition skips the rows
  of the others, and those go to the next. After 32 lookups the rest goes to the whole table. It needs no copy of the bounds, so it cannot be stale, and it
  works for hash and default partitions.
- The slow path and replica triggers still use the whole table. So a batch waits until the earlier ones leave room in the lock table for all relations of its tables.
- The plans of an office with such a table live up to 30 s instead of 3 s.

| 1,095 partitions, beside a reader; one run each on four shared cores | Before | After |
|---|---|---|
| 200,000 changes of one partition | 15 s, 32 s of CPU, 3 of 19 queries failed | 6 s, 12 s of CPU, none failed |
| 200,000 changes spread over all | 124 s, 173 s of CPU, 28 failed, 2 restarts | 53 s, 71 s of CPU, none failed |
| 100,000 updates of one partition, 1,000 with a conflict | 176 s, 238 s of CPU, 38 failed, 1 restart | 12 s, 20 s of CPU, none failed |

**Rejected.** A condition on the batch's partition values would prune in one statement. It is also an index condition, which a stale plan can prefer to the key (T1).

**Open.** The last two rows still grow with the partitions. Grouping changes by partition needs the bounds in the agent, for each type, collation and hash function.

**Tests.** `ManyPartitionsIT` counts the partitions that a blocked update has locked. `BatchOrderTest` covers the wait.

**Cost.** With the default settings, a table with over 3,200 partitions and indexes is written by one batch at a time, so its live changes queue behind its backlog's running batches.
