# W301: `status` and `doctor` passed at a retired office

**Found by** the tester of operator tools. `status` there said "OK: 2 of 2 offices reachable", although the office got no changes.

**Cause.** The link for late edits counts as connected, and only the token guard read the retirement.

**Fix.** Once the office has learned of it, the retirement is a critical problem in `status` and an error in `doctor`.

**Test.** `HandoverIT.statusAndDoctorReportTheRetirement`. There is no cost.
