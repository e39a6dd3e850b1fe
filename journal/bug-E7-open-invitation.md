# E7, N2: an open invitation counted as an old release

**Found by** testers of the design and of failover. A tester of the core then showed that it also loses edits (N2).

**How it showed.** While an invited office had not joined, a network that gained its second hub got no fallbacks, a rebooted hub kept its tokens suspended, and a promotion and
`table remove` were refused. No office created history markers either. So after a resumed memory snapshot and a failover, 20 of 20 edits with a receipt were lost again (H1).

**Cause.** `rowship.get_outdated_offices` took an office without an announced release for format 1.

**Options.** Recording a format with each invitation needs new stored data, and misses the invitations that exist at the upgrade. Instead, a parent refuses the `join` of an earlier format than
its own. An office that has never connected is then at least as new as its parent, which is in the list itself if it is old.

**Fix.** An office without an entry is not outdated. The exceptions are the head office, and all offices while this one has received no entry of another.

**A regression, found by the fix's tester.** An invited second hub then became every office's default fallback before it had joined, and a restored depot's tokens waited for it.
A network now gets its first fallbacks only once those have connected. Choosing among the connected hubs instead would give most depots the hubs that join first.

**What remains.** Token recovery and a promotion still wait for an invited office that is a neighbor or a fallback. An office that joined with an old release, and first connects after all others are upgraded, counts as outdated only from then on. It has no rows before that.
While an office does run 0.4.0, no office creates markers, so H1 is possible until the last upgrade.

**Test.** `OpenInvitationIT`.
