# C300: `conflict set-aside` failed at its first lock timeout

**Found by** a failure of `SetAsideIT` on a busy machine.

**Cause.** The search for rows that block a migration waited 400 ms for its locks, once. The blocked migration's own attempts take the same locks.

**Fix.** It makes up to 8 attempts, with a migration's growing delays.

**Test.** `SetAsideIT.repeatsTheSearchForViolatingRowsAfterALockTimeout`.

**Cost.** Behind a transaction that stays open, the command fails after about a minute or two instead of at once.
