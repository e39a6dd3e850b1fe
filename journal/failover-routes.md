# Failover: choosing and following a route

## Problem

In release 0.3.0, a dead hub cut off its depots, and a dead head office split the network. During a fault of 45 s at 3,000 edits/s, healthy offices
stalled for 44 to 54 s. A hub with a paused database still looked connected. A move cannot be the remedy, because the head office commits it.

So the tree keeps its authority, and each office picks one uplink from a short list. [fallback-membership.md](fallback-membership.md) covers that list.

## Decisions

| Question | Options | Outcome |
|---|---|---|
| How does an office know the route? | Children report the offices behind them | Rejected on paper. A parent whose child has left over a cut link never learns where it is, so `wait` and token recovery would wait for the return, which can take 16 minutes |
| | Each link reports the fallbacks in use on its side | Chosen. The report is empty in a healthy network, and needs no sequence numbers, because an entry ends with its link. `Route` is the tree with those parents replaced |
| Does a candidate that is behind lose its children? | Yes, as the design said | Rejected on paper. During a depot's catch-up, its hub is ahead of all others, and would attract their depots |
| | Being current only delays a return, and orders the fallbacks | Chosen |
| When do the history checks allow for another path? | Always | Rejected on paper: it would turn off two rollback checks for good |
| | When a change arrives from a direction that is not the tree's | Rejected on paper: a restored hub sees exactly that, and the checks exist for it |
| | A replicated row for each switch | Rejected on paper: other channels can overtake it, and the table would grow |
| | Until a peer has acknowledged what the office had during any detour | Chosen. Without it, 1 of 300 simulated runs had a false conflict |
| Whom does anti-entropy compare with? | The neighbors on the route | Rejected. Each failover would start a scan of all tables. Passing a fallback's requests to another neighbor made a handshake repeat forever in 66 of 2,500 simulated runs |
| | The tree's neighbors, and any candidate with a request, over the route | Chosen |
| Where does a shipper resume on a new route? | At the peer's mark, which is old or missing | It reads the whole retained log only to skip it. Found by reading, and not measured |
| | At the last checkpoint of the log's end that the hello covers | Chosen. With at most 65 checkpoints, it rereads at most three times the log that the peer lacks |
| Two copies of an office with equal priority | Any refusal halts a copy | Rejected on paper: two copies that start together could each be refused by one hub, and both halt. Only the parent's refusal halts |

## Measured

Seven offices on four cores, 3,000 edits/s, links of 100 Mbit/s with a round trip of 20 ms. Each row is one run, on a machine whose load average was
200 to 450 when sampled. Every run ended with exactly the saved edits and no conflict. The figures are the longest stalls between healthy offices.

| Fault | Edits | Token handoffs |
|---|---|---|
| Hub killed | 3.7 s | 4.3 s |
| Hub paused | 5.5 s | 6.4 s |
| Hub's database paused | 6.0 s | 6.9 s |
| One direction cut between a hub and the head office | 5.5 s | 6.4 s |
| Head office killed | 2.7 s | They wait |
| Head office paused | 5.2 s | They wait |
| Head office's database paused | 5.9 s | They wait |
| Return to a restarted hub | 0.4 s | 0.9 s |
| A depot's link cut six times for 2 to 6 s | 5.5 s, and one switch | 6.4 s |

No history check reconnected in the last two runs, where that was counted.

A hub was killed during a replay of 300,000 rows at 4 Mbit/s. The depot's link carried 10.19 MB instead of 10.08 MB in an upload, and 10.11 MB instead of 10.09 MB
in a download. That is 1.1% and 0.2% more. A snapshot that the failed hub was sending starts again, because the fallback builds its own.

Not measured: 40 offices, and a catch-up by snapshot transfer.

## Wrong guesses

- **A return harms nobody.** It closes a working link 30 s after the network looks healthy. `verify` lost a message that way, and waited 9 minutes for its timeout.
  Failing the call would have shown an error without a fault. Open calls are now repeated after a change of the route, and the receiver remembers recent
  calls. It does not run a repetition that is older than its own session, because the previous session may have run it.
- **Closing a socket after writing the reason delivers the reason.** Advertisements made the peer write just after a link opened. The closed socket
  answered with a reset, which discarded the reason. The reader now closes.
- **An office without rows needs only its parent.** A hub that was rebuilt while the head office was down stayed empty. It now switches, but only from a
  parent that is unreachable, or the depots of a new network would all copy from the first hub that has rows.
- **A peer's last stated vector stays true.** After its restore, it could have made the sender delete a snapshot that it was still sending. Each new
  connection ends the statement.
- **The simulation would catch a missing loop check.** When the head office was killed, the stale path vanished before the failover delay ended. A unit test covers it.
