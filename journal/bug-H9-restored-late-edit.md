# A retired office's later edits of protected rows won

**Found by** the tester of the core. A hub was offline during `office retire --refuse-late-edits`, and took the retired depot's later update and delete. All offices then had them, and no conflict was open.

**Cause.** Those edits lost to the revocation, so [the rule for late edits](bug-H9-relayed-late-edits.md) let them pass. [The fix of H3](bug-H2-H3-stale-revocations.md) then restored them as edits that a revocation had hidden.

**Fix.** `HiddenEdits` restores no edit that is later than its office's retirement. It compares the time alone, because a token release repeats the edit.

**Test.** `StaleRevocationIT.editsThatAHubAdmitsAfterTheRetirementStayLosers`.

**Cost.** One query for each office that has an open loser in a protected table, at each search. If a late edit has replaced one from before the retirement that was still in transit, the row stays as it was revoked.
