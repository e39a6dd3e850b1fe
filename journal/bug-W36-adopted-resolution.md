# W36: an adopted resolution claimed a write that had lost

**Found by** a tester of the fix of [L14](bug-L14-recovery-discards.md): after `office recover` and `office adopt`, a conflict said "kept
loser" while the table had the winner.

**Cause.** The resolution was a new row, so it was adopted. Its write was demoted like each other edit, and lost.

**Fix.** Only a resolution that kept the winner is adopted. Any other conflict is open again, and the write is a second loser. The replaced
rows are still adopted, since one can be the only copy of an edit, but they rank below those of any later resolution.
Adopting the write at its full rank was rejected: it could overwrite edits that its office never saw.

**Test.** `RestoredEditsIT.recoveryKeepsRelayedChangesAndResolutions`.

**Cost.** Such a conflict must be resolved again.
