# W231: `verify` omitted an office whose membership had just arrived

**Found by** a developer who ran `ChangesInTransitIT` with [random delays](bug-X230-test-races.md). The report had no problem, although a new
office was not compared.

**Cause.** After it has waited for the backlog, `verify` lists the offices again. The agent answered from its cached topology, which is
refreshed every 200 ms.

**Fix.** The answer also has the active offices in `rowship.office` that the cache lacks.

**Test.** `NewMemberIT`.

**Cost.** One query for each listing.
