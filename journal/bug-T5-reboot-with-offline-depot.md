# T5: a rebooted hub's tokens waited for an offline depot

**Problem.** A database cannot tell a reboot from a restore, so it asked each office that can have a change which its disk lacks. Failover makes
that set larger: a hub also has the depots and hubs that list it, and a depot has its fallback. A depot that rebooted while its fallback was down
would have stayed suspended although its parent was up.

Two kinds of lost change matter. A lost **release** gives two writers, because the head office uses the token. A lost **edit** gives a conflict.

| Option | Why not |
|---|---|
| Send a release to the children only after the uplink has it | A channel is ordered, so a release during an outage would hold back all of the hub's later edits from its depots. The return of a table token happens offline |
| Trust the file times that show a copy | A rolled-back volume keeps them, and would have two writers |
| The head office remembers its unanswered recalls | It needs numbered recalls and a checkpoint after each of its restarts. Recalls to a rebooting office are always unanswered |
| Announce each release one round trip ahead | It doubles the time of a handoff |
| Record a clean shutdown | A power cut is an ordinary reboot too |
| Delay a doubtful release in `TransferGate` | A snapshot transfer passes the gate |

**Chosen: a fence, checked where the token is used.** Each release goes to the head office. The office sends the changes of its earlier
incarnations that it has. The head office stores them in the replicated `rowship.token_fence`, and its guard refuses a token that any other such
change has released. The row is the head office's own change, so a restored or promoted head office has it before it uses a token.

- The office extends the fence after it has applied a late release. The head office first waits for the office's edits, and `HiddenEdits` then
  repeats the release on top of them.
- A request names the fence that it replaces, because one from an earlier incarnation can arrive late.
- A first token depends on the table token's holder, not on its change. So a holder of a table token gets no fence.
- `FENCED` is a state of its own. Closing the gaps of earlier incarnations, publishing added rows and merging still need all own changes.

**What it costs.** A lost edit is not fenced. So an office with any sign of a restore still waits for everyone, and the sign is stored
(`rowship.current_disk`). What remains is a volume rollback after which no online office has any later change of the office. Its lost edits can
become conflicts; before, they could not. The head office gets no fence, since nobody could enforce it. Its reboot waits for the hubs as before,
and through a hub that has not caught up, now also for the depots that list that hub.

**Tests.** `TokenSimulationTest` runs random restores that are never noticed. Its random schedules catch two of the planted faults. In 5,000
seeds they missed an early removal of the fence and the table token's rule, so `LostReleaseTest` has directed schedules for those.
`RebootedTokensIT` rolls a volume back, and holds the row's lock so that the hub relays the release without applying it.
