# C300: `conflict set-aside` failed at its first lock timeout

**Found by** a failure of `SetAsideIT` on a busy machine.

**Cause.** The search for rows that block a migration waited 400 ms for its locks, once. The blocked migration's own attempts take the same locks.

**Fix.** It makes up to 8 attempts, with a migration's growing delays.

**Test.** `SetAsideIT.repeatsTheSearchForViolatingRowsAfterALockTimeout`.

**Cost.** Behind a transaction that stays open, the command fails after about a minute or two instead of at once.

**A second race.** One run of `MixedTypeReferenceIT` failed with "a table's definition changed": the migration that the command had unblocked committed
during its next trial. Such a job is now repeated like one that lost a lock, and a trial starts without its earlier attempt's rejections.
No test forces that order.
