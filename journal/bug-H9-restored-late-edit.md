# A retired office's later edits of protected rows won

**Found by** the tester of the core. A hub was offline during `office retire --refuse-late-edits`, and took the retired depot's later update and delete. All offices then had them, and no conflict was open.

**Cause.** Those edits lost to the revocation, so [the rule for late edits](bug-H9-relayed-late-edits.md) let them pass. [The fix of H3](bug-H2-H3-stale-revocations.md) then restored them as edits that a revocation had hidden.

**Fix.** `HiddenEdits` restores no edit that is later than its office's retirement. It compares the time alone, because a token release repeats the edit.

**Test.** `StaleRevocationIT.editsThatAHubAdmitsAfterTheRetirementStayLosers`.

**Cost.** One query for each office that has an open loser in a protected table, at each search. If a late edit has replaced one from before the retirement that was still in transit, the row stays as it was revoked.

## Valid edits in the same batch as a late one

**Found by** a tester of the fixes, in two forms.

| Symptom | Cause | Fix |
|---|---|---|
| A valid edit of a protected row was in neither the table nor the log, a regression of the fix above | The late edit replaced it within one merge, and was then not restored | `SlowPath` stores the changes before the late edit first, so the valid one becomes a `superseded` loser |
| A late update or delete replaced a valid new row without a conflict | The insert was not stored yet, so the key counted as new | `RetirementRule.rejectsSuccessor` also compares with the unapplied predecessor |

**Tests.** `StaleRevocationIT.editsFromBeforeTheRetirementAreKeptAlthoughLateEditsFollow` and `RetirementRuleTest`.

**What remains.** The protected edit is not restored, because `HiddenEdits` reads only heads. The tester's case expects that, and still fails. Keeping the edit as a head would give
offices different heads, and was not tried. By reading, an office that applied both edits before the revocation logs only the late one, and a snapshot has only the late one, so the valid edit is lost there.
