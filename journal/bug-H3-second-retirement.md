# H3: a second retirement restored the losers of the first

**Found by** the tester of the fix for [H3](bug-H2-H3-stale-revocations.md), which caused it. No release has it.

**How it showed.** A retired depot's edits had rightly lost to those of the next holder. When that holder was retired too, the old losers replaced its edits, and their conflicts were closed.

**Cause.** The record showed only that the row was unedited since its latest revocation. The rule accepted a loser of any earlier epoch.

**Fix.** A revocation records the whole stamp that it replaces, with its epoch. A loser is restored only if it is from that epoch, and the winner still has that stamp's edit.
A holder other than the head office restores only behind the first grant after that revocation, and leaves it to the head office to resolve that grant.

**Test.** `StaleRevocationIT.laterRetirementRestoresNoLoserOfAnEarlierOne`.

**Cost.** If a token has passed two other offices without an edit, its row is restored only when it next passes the head office. Revocations of release 0.4.0 have no record, so their losers stay open.
