# M1: a move made false and repeated conflicts

**Problem.** After `office move`, without a restore, a hub's overwritten edit became an open conflict, and a true loser was listed twice.
Failover will make each switch such a move.

**Cause.** The other neighbors' marks counted as delivered to a moved office only while its own mark was empty. A refused hello had already put
the depot's own changes into that mark, and a former parent had kept a stale one. The hub's deleted changes then became unproven.

| Option | Verdict |
|---|---|
| Ignore the peer's own changes in the mark | A return to a former parent still fails |
| Always count all marks | A rolled-back hub that has shipped its second history to one neighbor would skip the check against the others. `ExpiredLogHistoryIT.rollbackWithoutASampleKeepsBothHistories` needs that check |
| Store the last move of each link | New state that a restore must keep consistent with the marks |
| Count all marks while a move's change ID is not in the peer's mark | Chosen. A move is a replicated row, so the mark itself says whether the peer has acknowledged it |

That needs three more rules:

- A hello adds nothing to a mark. Otherwise the head office's own hello would acknowledge the move.
- The hello names the unacknowledged moves. A hub that was cut off does not know that its depot has carried its edits elsewhere.
- Any office's move counts, not only that of the link's two ends, for the same reason.

**Repeated losers.** A staged row is dropped if the conflict log has its original. Deleting staged rows left gaps in the adopted origin for
good, so a published page now covers its whole range of counters.

**Reconnections.** A move back had needed three. A new link now asks for older samples only of changes that the peer had acknowledged and lacks.
`checkUnsentChanges` accepts counters that any link has sent. `SimulationTest.moveRepeatsNoHandshake` has 20 runs with moves under traffic and without a repeated handshake.
A link that the move did not create can still need one, if the moved office has brought changes that the link's other end lacks.

A promise of no reconnection in all lossless runs was tried and dropped: 23 of 100 runs had one. Those that were read had changes in transit
in a snapshot, an agent's restart, or such an older link.

**Cost.** One query of `office_move` for each hello and each check. Until a neighbor has acknowledged a move, a rollback without any sample goes unnoticed.
