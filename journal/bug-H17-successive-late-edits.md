# H17: successive late edits of one row became false conflicts

**Found by** the tester of public reports. Keeping all losers set a paid row back to new, and restored a deleted one.

**Cause.** A demoted change had no base, so each version of a row was a head.

**Fix.** `DerivedIds.deriveBase` names the demoted copy of the base, unless the network has the original. `DemotedRank` dates a change after a stored base, since
the fast path needs a successor to outrank it, and `LateEditOrder` knows only the changes of one link.

W102 had rejected this, because offices could disagree on which copy exists. The demoting office decides once, and writes the result into the change. If
the original arrives elsewhere afterwards, the copy stays a missing base with version -1, which delays no report. A receiver can wait for a base of another
office, so that one is kept only if its copy is logged already.

**Test.** `OldHeadEditsIT.aLateEditReplacesTheOneBeforeIt`, also across a restart of the old head office's database.

**Open.** A snapshot names no bases. So if a handover is interrupted and the log then expires, a row's earlier late edit stays a loser beside its last one.
