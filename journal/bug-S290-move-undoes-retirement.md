# S290: a move undid a retirement

**Found by** the tester of the fix for S202. After a restore of the head office, a retired office was active at every office again. It got
rows, and its late edits replaced others.

**Cause.** A move and a retirement by two incarnations of the head office are concurrent edits of one row of `rowship.office`. The higher
rank selects the whole row.

**Fix.** The agent also reads `retired` from the append-only `rowship.office_move`, so no parent admits the office in between. The head office
then writes the row again, for the SQL functions and for offices with an earlier release.

**Test.** `OutdatedTreeIT.retirementOutlastsAMoveByTheRestoredHeadOffice`.

**Cost.** `accepts_late_edits` is lost with the row, so late edits are refused until the operator repeats the command. An office that this
bug had made active is retired by the upgrade. A head office with a retired office runs one more query a second.

**Not changed.** If both incarnations retire the office, the rank still selects between their choices for late edits.
