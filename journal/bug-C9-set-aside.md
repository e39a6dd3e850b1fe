# C9: `conflict set-aside` failed or removed valid rows

**Found by** the testers of conflicts and of stress.

**Cause.** The trial differed from apply: it ran deferred triggers after each part of its bisection, never evicted, and ignored each unique
violation. The job wrote its replacement like any update.

**Fix.**

- The trial and the job run with evictions, so a remaining collision is a trigger's, and is a rejection.
- Deferred triggers run once for each segment. Only if they fail is it bisected with them. A segment does not mark its transactions, so the
  last 64 refused changes are tried together, which restores a transaction that the bisection has split.
- A replacement that repeats the stored values is an internal write, which replica triggers do not see.
- The merger leaves a loser alone whose winner is exactly 2 µs later, which is how `SetAsideRule` stamps a replacement. A chance match only leaves
  a conflict open.
- That failed after an edit of the row, once a migration had the loser examined again (found by the tester of the core). The rejecting office
  now also replicates a marker, as a row of `rowship.replaced_row` that format 2 ignores. The stamp still covers a rejecting office that has
  0.2.0 or no first copy.
- The retry delay of a rejected batch grows with its size, up to a minute. A set-aside cancels it.

**Limit.** Another office whose trigger refuses every update of the row refuses the replacement too. The case is `two_offices_refuse_update`.

**Tests.** `SetAsideTriggerIT`, `ApplySchedulerTest.largeRejectedBatchIsRetriedRarelyUntilItsDelayIsCancelled`.

**Cost.** After its cause is removed, a large transaction can wait up to a minute for its next attempt.
