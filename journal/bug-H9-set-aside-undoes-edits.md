# Setting a late edit aside undid valid edits

**Found by** the tester of the core, as two regressions of [the fix of H9](bug-H9-relayed-late-edits.md). A row returned to its old value, and the valid edit that the late one had replaced was in no log.

| Trigger | Cause | Fix |
|---|---|---|
| A retired office's valid and late edit of a row share a segment | The dry run took the stored row for the late edit's predecessor | It remembers the segment's earlier changes, and the replacement repeats the last of them |
| The late edit comes in a snapshot, which covers the valid edit without containing it | The replacement repeated the receiver's old row | Such a change is rejected only if its version directly follows the stored one |

In the second case the valid edit's row exists nowhere: its office has applied the late edit, and has deleted its log. So the late edit stays, as in 0.4.0, and with it the valid edit's other columns.
Removing the whole mechanism was the alternative. It would let a stolen server's deletes empty the tables again.

**Test.** `LostRetirementIT.editsThatARestoredHubAdmitsAfterTheRetirementAreLate` has a row with a valid and a late edit. For a snapshot, it no longer expects a row with two late edits to be reverted.

**What remains.** A replacement has the late edit's rank, so an offline office's concurrent edit can lose to it. That edit is an open conflict. In a transaction of over 16 MB, the predecessor must be in the same block or in the first 16 MB.
