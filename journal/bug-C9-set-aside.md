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

**Tests.** `SetAsideTriggerIT`, `ApplySchedulerTest.largeRejectedBatchIsRetriedRarelyUntilItsDelayIsCancelled`.

**Cost.** After its cause is removed, a large transaction can wait up to a minute for its next attempt.

## Two offices refused each other's replacements

**Cause.** If the triggers of two offices refused every update of a row, each also refused the other's replacement. Setting that aside made
another replacement, without end.

**Fix.** Apply writes a winner as an update of only the stamp if it has the stored values, comes from another office than the stored row, and is
exactly 2 µs later, or has the same edit time and version. An office makes one replacement for all rejected changes of a row, that of the highest.

**Rejected, not built.** Hiding each update that repeats the stored values: `rowship.force_edit` exists to make such edits. Looking up the
marker: that is a query for each observed update.

**Test.** `SharedRejectionIT`.

**Cost.** A replica trigger misses an update that changes no value if two offices save the same values at those times, as concurrent backfills do.
A replacement that was itself set aside is a second open conflict. An office before 0.3.0 still refuses.

The work on it found [T301](bug-T301-lost-set-aside-request.md).

**Open.** The tester of this fix gave the edit's origin the refusing trigger too. The other office's replacement changes the origin's values, so
its trigger refuses it. Setting that aside saves the edit again, which the other office refuses. Each run exits with 0, and both channels block
again. One office must accept an update, so no fix was tried. The case is `origin_refuses_update`.

## The endless exchange is refused

If one office refuses the new version and another refuses the old one, the copies can only agree by bypassing a trigger or by removing the row. A bypass
leaves whatever the trigger maintains wrong without notice, and a trigger can refuse the removal too. So the command no longer sets aside a replacement of the row that its office
stores. It fails, and names the office, the row and the error. Only that office then waits, and correcting its trigger is enough.

**Wrong guess.** The first version recognized a replacement by an edit time exactly 2 µs later. A third refusing office sets the replacement aside in turn, which
adds 2 µs, so the test's origin saved its edit again. The rule now accepts up to 100 µs. A chance match only refuses the command.

**Test.** `SharedRejectionIT.refusesToSetAsideTheReplacementThatTheOriginRejects`.
