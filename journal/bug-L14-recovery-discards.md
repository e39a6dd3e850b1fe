# L14: `office recover` discarded relayed changes and resolutions

**Found by** the tester of known bugs. A hub that halted after a memory rollback had the only copy of a lost depot's 20 rows. They
were gone after the recovery, and a resolved conflict was open again.

**Cause.** The recovery deletes the whole copy, and set aside only the office's own rows of user tables.

**Fix.** `ReceivedRowStaging` also sets aside what the halting neighbor had not acknowledged: other offices' rows, deletes and
losers, changes that were logged but not applied, resolutions, and the rows that resolutions and migrations replaced. Each
received row keeps its change ID, and `office adopt` drops it if that ID has arrived with the new copy.

**Test.** `RestoredEditsIT.recoveryKeepsRelayedChangesAndResolutions`.

**Cost.** A relayed update is adopted like the office's own, as a conflict's loser.
