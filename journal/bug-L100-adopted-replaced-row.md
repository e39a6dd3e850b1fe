# L100: the row that an adopted resolution had replaced was in no view

**Found by** reading the fix of [W36](bug-W36-adopted-resolution.md). That row can be the only copy of an edit.

**Cause.** `rowship.conflict` listed a resolution's first replaced row only beside another resolution, and an adopted one leaves its conflict open.

**Fix.** Such a row is always in `other_replaced_rows`, and never decides `kept`, in the view or at its expiry.

**Test.** `RestoredEditsIT.recoveryKeepsRelayedChangesAndResolutions`.
