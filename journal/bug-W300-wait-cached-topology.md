# W300: `wait` passed without an office whose membership had just arrived

**Found by** a developer, by reading, as a sibling of [W231](bug-W231-verify-cached-topology.md). `wait` passed directly after the commit of a new
office's row, although that office had never connected.

**Cause.** The probe listed the active offices from the cached topology, which is refreshed every 200 ms.

**Fix.** The office at which the probe starts also reads `rowship.office` after its own step, which in the last round follows the apply of
all earlier changes. `verify` uses the same function.

**Test.** `NewMemberIT.waitFailsOnceAnAbsentOfficesRowHasCommitted`.

**Cost.** One query for each probe.
