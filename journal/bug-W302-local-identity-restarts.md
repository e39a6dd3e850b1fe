# W302: set-up restarted a local identity's sequence

**Found by** the tester of operator tools, in the fix for [W261](bug-W261-refused-in-set-up.md). After the keys 1 to 3, `nextval` was 1.

**Cause.** Set-up replaces an identity's sequence, and relied on the office's range to move the new one above the old values. One with the
comment `rowship: local` gets no range.

**Fix.** Its replacement gets the original's options and position.

**Test.** `SequenceRangeIT.localIdentitySequenceKeepsItsPositionAndOptions`. There is no cost.
