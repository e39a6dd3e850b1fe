# C80: an offline office's row violates a new constraint

**Found by** the [comparison of the documents](bug-X3-contradictions.md): the origin's later changes wait for an operator.

**A corrected row blocked too.** The documented remedy, to correct the row, did not end the wait. Nor did a correction that the office had
made while it was offline. After a failure the batches shrink to the rejected segment, so none had the correction.

**Fix.** After a `CHECK` or `NOT NULL` violation, the scheduler now and then tries a batch of up to 50,000 changes and 8 MiB. Apply writes
its net effect in one transaction, so transactions stay whole and in order.

**Test.** `SetAsideIT.needsNoCommandForRowsThatTheirOriginCorrects`.

**Cost.** While a row stays invalid, that batch is rolled back every 2 to 45 s, by its size. One is in memory at a time.

**Open, and no fix keeps every promise.** If the row stays invalid, both it and the constraint are committed, and no table can have both.

| Option | What it breaks |
|---|---|
| Set the row aside automatically | A saved row leaves every table, its origin's too, and its transaction arrives in part. The operator may prefer to drop the constraint |
| Drop the constraint automatically | Applications have relied on it since its commit |
| Add constraints only while all offices are online | The manual promises migrations beside offline offices |
| Wait, as now | Only the 2 minutes. `--allow-constraints` is the consent, and `status` names the remedy |

A correction beyond the batch's limits, or in a table with a replica trigger, which must see each change, also still needs `set-aside`.

## A correction after a swap

**Found by** the tester of the first fix. A correction did not help if the backlog had a unique swap or collision.

**Cause.** The search for a collision writes the changes in order or splits them, and so wrote the invalid state.

**Fix.** The larger batch is split only between rows, and each row gets its net effect. A swap then evicts one row, which returns before any replica
trigger runs. If the table refuses that return, the batch fails, so an invalid row never passes as an eviction.

**Test.** `CorrectedRowIT`.

**Cost.** Such a batch deletes and inserts one row of each swap, with the table lock of any [eviction and return](../docs/locks.md). Other batches are unchanged.

**Limit.** The tester of this fix renumbered 12,000 rows before the correction. Each row collided with its neighbor and was evicted in turn, so writers
waited over 100 s. Only batches of up to 1,000 changes now take this path (`keepsNoRowLocksBehindALargeRenumbering`). Larger ones stay blocked as
before, and the case is `correction_after_renumbering`.

## What remains is a limit

A migration's rejections are [set aside automatically](automatic-set-aside.md). What remains is a row that only one office rejects. That office
cannot store the row, so it can do only one of these with the origin's later changes:

| Choice | What it costs |
|---|---|
| Undo the row at every office | A valid edit leaves all tables for one office's fault, and each edit of the table if a trigger is broken. That was W330 |
| Skip the row here, retry it, and apply the rest | Its applications read a part of a transaction, and later commits without an earlier one. Its copy differs, although its version vector claims the change |
| Apply the later changes that do not depend on it | Dependencies through the application are invisible, so this is the previous choice |
| Wait | Time. No edit is lost and no reader sees a wrong state. `status` names the error, and the wait ends by itself with its cause |

The error does not tell whether the row or the office is wrong, so the default is to wait, and `conflict set-aside` is the operator's choice of the first option.
A correction at the origin is only a shortcut past that command. Its bounds keep one transaction's memory and locks finite, and the command works beyond them.
