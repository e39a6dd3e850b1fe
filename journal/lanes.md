# Lanes, the log and the send window

## Knowledge instead of sequence numbers

The first plan numbered each origin's segments. A restored office breaks that: it seals the old incarnation's outbox
rows again, with other boundaries than its lost self used, so one number names two contents. A segment is therefore
identified by the counters that it covers. The sender skips what the peer's knowledge covers and the applier filters
by change ID. Restores, moves and echo suppression are then one rule, and a mark is only a place to start reading.

## Log first, then relay and apply

| Option | Consequence |
|---|---|
| Apply, then relay | A catch-up takes the sum of the hops' apply times, and a local lock delays a whole subtree |
| Relay from memory, before it is durable | A crashed hub comes back behind its children, which looks like a restore and starts state transfers |
| Make it durable in the log, then relay and apply independently (chosen) | One flush for each hop. Apply commits asynchronously, since the log can replay it |

These were compared by reasoning, not by measurement. The flush later moved behind the relay (`live-path.md`).

A transaction larger than one block is stored as parts, and its segment follows the last part. A half-received
transaction is then not in the log at all, so a lane never has a dangling one. State transfers use the same parts.

Live traffic makes a segment of one or two rows, about 150 bytes each. A backlog of those is concatenated and
compressed when it is sent. Sealing less often while offline would have fixed only the depot's own direction.

## The send window

Lanes take turns, but bytes that are already on the link cannot be overtaken. So the window holds one round trip plus
30 ms at the measured rate.

**Wrong guess.** The first version took the whole time to the acknowledgement as the round trip. On 40 hosts with
100 Mbit/s links, the depot's 2 million rows reached its hub at 23,000 to 84,000 rows/s, a fifth of the link, while
the head office was 35% idle. The catch-up took 39 s at the head office. A busy receiver acknowledges late, the window
took that for a queue and closed to its minimum. Acknowledgements now carry the receiver's handling time, and the
window shrinks over 500 ms instead of at once. `full-scale.md` has the figures after the change.
