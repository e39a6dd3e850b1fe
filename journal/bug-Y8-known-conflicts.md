# Y8: a snapshot transfer sent the whole conflict log again

**Found by** the tester of overload: 100 resolved conflicts of 400 kB made a catch-up over 1.2 Mbit/s miss the 2 minutes.

**Cause.** The sender wrote each row that has a loser with all its heads, whatever the receiver had.

**Wrong first plan:** to omit each row whose heads the receiver knows. It can know a head and lack an ancestor of it. The merge of an omitted row then
takes each older head for an ancestor, and would drop a real loser.

**Fix.** `KnownHeads` has two rules.

- Such a row is omitted if its heads' versions differ by at most one, because no ancestor is then above a head.
- Otherwise each known head is sent without its values. It looks like a delete, so an exchange neither writes it nor saves it as a late value.
  This waits until all offices have format 5.

The case's catch-up now takes 9 s (one run).

**Tests.** `KnownConflictsIT` had a snapshot of 8 MB without the fix, and requires under 1.5 MB. The simulations use both rules.

**Still open.**

- Superseded losers are all sent. A change that the receiver lacks can create the entry of a change that it has, as a stale save does. The sender cannot tell
  which change that was, and omitting the entry would leave that office without the overwritten values.
- The sender still reads each conflict's winner, and the planner does not count the stamps.
