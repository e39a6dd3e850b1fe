# V4: a deleted link returned, and offices disagreed on old orphans

**Found by** the tester of the documented limits.

## A link table without foreign keys

**Cause.** A duplicate that differs in a value, such as its creation time, is [deleted with its collider](evicted-duplicates.md) only if the unique columns have foreign keys.

**Failed attempt.** A column that was named like `user_id` or `userId` counted as a reference too. A wrong guess seemed harmless, because it leaves a `superseded` loser that can be kept.
Two testers of the fixes then found ordinary tables of that shape: `UNIQUE (rack_id, slot_id)` for parcels, and `UNIQUE (tenant_id, external_id)` for invoices.
Deleting the wrong one of two colliding rows also deleted the right one, and no conflict stayed open. A link that returns loses nothing, so the rule was removed before the release.

Ending all automatic returns was rejected without a trial: two cars that compete for one parking slot need them.

**Test.** `ApplicationConflictIT.distinctRowWithIdColumnsReturnsAfterItsColliderIsDeleted`. `deletingALinkDeletesItsEvictedDuplicate` again requires the return of a link with other values.

**What remains.** This part of V4 is open.

## An orphan from before set-up

**Cause.** An office checks the rows that it receives. Nothing checked the rows that it had when their table became replicated.

**Fix.** Installing a table queues a scan for each of its foreign keys that is not valid. The upgrade queues the same scans.

**Test.** `EarlierOrphanIT`. The upgrade's scan has no test.

**Cost.** One background scan for each such key. Rowship marks all keys of replicated tables `NOT VALID`, so the upgrade scans for each of them, at each office. It was not measured.
