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

## Lost calls, failed writes and the search for a parent

| Problem | Options | Outcome |
|---|---|---|
| A call that a closing link drops waits for its timeout, unless the route changes | Repeat each open call periodically | Rejected on paper: a request or response of 4 MB would cross a thin link several times |
| | Each office reports closed links | Rejected on paper: it misses a congested link and a restarted agent |
| | Inquire about the call every 2 s, by an ordinary call | Chosen. The answer follows the response on the same route, so it proves a loss. The rule for changed routes is deleted, and release 0.3.0 needs no new message |
| An office that stays silent | Fail every call after 40 s without an answer | Rejected: an inquiry waits behind a large response. Only `conflict set-aside`, whose messages are small, has that limit |
| A database answers but cannot write | Probe with a write | Rejected on paper: an idle network would write, and a small update succeeds on a full disk |
| | Watch the log's own writes | Chosen. One that hangs for 4 s withdraws the path. A refused one ends the session, and the next can start before the failover delay ends. So the agent remembers it for 30 s. `FailoverIT`'s full disk also passes without that, because the retries of an equal error slow down to 5 s; the gain is not measured |
| Each office searches for its parent while the head office is down | Delete the search where there is a fallback | Rejected: a depot that has missed its move would stay for good with two hubs that are cut off for good |
| | Search every 5 minutes while a fallback and an uplink are connected | Chosen. The first rule needed a fallback that is current. On 40 hosts whose head office started 3 minutes late, no hub had rows, and the offices logged 1,350 refusals |

In that start, 12 depots merged a relayed first copy before their hubs did, and used a fallback for 30 to 40 s. That is intended: a hub without rows confirms no version.

## The benchmark

`rowship bench failover` only observes the databases, so that the same client serves a local cluster and separate hosts. It finds the end of the outage by the failing
office's first new heartbeat. My first version found the start in the same way, but behind a one-way cut a hub still receives for 4 s, so the stall counted as the baseline.

## The return on 40 hosts

The first runs on 40 hosts met the goal for the outage, and missed the one for the return: the offices that moved stalled for 5.5 s after a pause, and up to 11 s after
a kill of 64 s. The figure was so even that it looked like a timer. But during those 5 s the hub's link threads used 0.3 cores and its backends 0.7 more than usual,
which is one serial reader.

The handshake compares a depot's newest samples of all other channels with the hub's log. It searched each channel from the depot's mark, which is as old as the outage,
and did so for six depots on one connection. The shipper already skipped to a checkpoint; this search did not. It now starts at the last checkpoint that has none of the
sampled IDs. The backward search for samples, which read a whole channel if it found fewer than eight, stops at the same checkpoint.

| Seven offices, 600 edits/s, a hub killed for 60 s | Entries read for one depot | The hub's check of its hello | Stall at the return | Stall without a fault |
|---|---|---|---|---|
| From the mark | 14,273 and 14,602 | 730 and 750 ms | 3.2 s | 1.5 s |
| From the checkpoint | 79 and 81 | 89 and 84 ms | 1.9 s | 1.6 s |

Each row is one run on 4 cores of a host with a load average of 210. The cost grew with the channels, the depots and the outage, so seven offices and a short fault had hidden it.
An agent now logs a handshake whose own work takes over a second.
