# V4: a deleted link returned, and offices disagreed on old orphans

**Found by** the tester of the documented limits.

## A link table without foreign keys

**Cause.** A duplicate that differs in a value, such as its creation time, is [deleted with its collider](evicted-duplicates.md) only if the unique columns have foreign keys.

**Fix.** A column that is named like `user_id` or `userId` counts as a reference too. A wrong guess leaves a `superseded` loser that can be kept.
Ending all automatic returns was rejected without a trial: two cars that compete for one parking slot need them.

**Test.** `ApplicationConflictIT.deletingALinkDeletesItsEvictedDuplicate` had required the return of such a link, and now requires its superseded entry.

**What remains.** A link whose columns have other names and no foreign keys.

## An orphan from before set-up

**Cause.** An office checks the rows that it receives. Nothing checked the rows that it had when their table became replicated.

**Fix.** Installing a table queues a scan for each of its foreign keys that is not valid. The upgrade queues the same scans.

**Test.** `EarlierOrphanIT`. The upgrade's scan has no test.

**Cost.** One background scan for each such key. Rowship marks all keys of replicated tables `NOT VALID`, so the upgrade scans for each of them, at each office. It was not measured.
