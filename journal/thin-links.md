# Thin links: the decision, the window and the bytes beside row values

Unless stated, figures are single runs of three offices that shared 4 cores of a machine with a load of 50 to 200. Bytes and link utilization
are reliable there, and times are not. The coding of rows and the column deltas have their own files.

## Where the 79 bytes of 0.3.0 went

The frames of a `heavy` catch-up were recorded, and their blocks were encoded again without each part in turn.

| Part | Bytes a change | What replaces it on a thin link |
|---|---|---|
| The column `note`, which 20% of the changes insert and none updates | 52.4 | Column deltas |
| The other columns | 20.3 | Column deltas and the arithmetic code |
| Keys | 2.4 | The arithmetic code |
| Stamps and bases | 1.7 | The arithmetic code |
| Live edits in small segments among the backlog, as the difference to all blocks | 2.3 | One batch for all origins |
| Segment headers | 0.3 | `SegmentHeaders` |
| Progress reports and status gossip | 0.05 | Unchanged |
| Framing and TLS records, computed from the frame sizes | 0.1 | Unchanged |

So a backlog is 92% row values, and nothing in this file can shrink it much. With all encodings it took 22.2 bytes. Live edits differ: with 40 origins
a segment has about one row, and its header counts.

## Stronger compression: little gain

The recorded frames, through one zstd stream. "Long values" are those over 24 bytes of inserted rows, which is all that reaches zstd once
deltas and the arithmetic code run. Bytes a change:

| Level, window | `heavy`, whole rows | `realistic`, whole rows | `heavy`, long values | `realistic`, long values | MB/s |
|---|---|---|---|---|---|
| 0.3.0: each block alone, level 1 | 79.3 | 95.1 | | | |
| 1, 256 KiB | 77.4 | 73.8 | 11.7 | 4.4 | 140 to 410 |
| 7, 128 KiB (chosen) | 78.3 | 70.1 | 11.9 | 3.8 | 44 to 98 |
| 9, 1 MiB | 79.6 | 60.8 | 12.4 | 3.7 | 31 to 75 |
| 16, 256 KiB | 77.5 | 63.3 | 11.7 | 3.4 | 7 to 13 |
| 19, 4 MiB | 79.5 | 52.2 | 11.7 | 3.0 | 1 to 2 |

**Wrong guess:** that CPU buys bytes here. Higher levels find false matches in hexadecimal text and lose. Long windows gain only on whole rows, by
finding a row's previous version, which deltas do for less memory. Level 16 would take a core for each 10 Mbit/s link of wide rows, for 0.4 bytes.
Block boundaries matter more: one Huffman table for text and for the arithmetic code cost 1.9 bytes on `heavy` and 0.5 on `realistic` in the codec's model.

### Snapshots keep level 1

| Encoding of a first copy's blocks | `heavy`, bytes a row | `realistic` | µs a row |
|---|---|---|---|
| Level 1 (kept) | 76.3 | 102.1 | 0.4 to 1.4 |
| Level 7 | 80.8 | 94.9 | 3 to 5 |
| Level 13 | 76.4 | 92.1 | 6 to 32 |
| The link's arithmetic code and stream | 71.8 | 78.5 | 12 to 14 |

A snapshot has no repeated rows, so it is close to its entropy. A higher level gains at most 10%, and would hold the builder's MVCC snapshot for
minutes more. The link's code gains 6 to 23%, but rebuilds other chunks, so a relayed snapshot could no longer be shared or resumed by its payload ID.

## Segment headers and dependency vectors

`SegmentHeadersTest` models 3,000 single-row edits/s in rounds of 32 ms, where each depot has applied one of its hub's last two rounds. Bytes an edit:

| Offices, table | Plain | In the zstd stream of a fast link | Coded |
|---|---|---|---|
| 40, no foreign key | 6.9 | 1.9 | 0.13 |
| 250, no foreign key | 15.0 | 3.7 | 0.10 |
| 40, foreign key | 66 | 9.5 | 0.92 |
| 250, foreign key | 945 | 55 | 1.79 |

The origin and the counters follow from the segment's changes. A vector is coded against the most similar of the last 32, which is usually
another depot's under the same hub. Its own origin's previous vector would differ in nearly every entry. Raising vectors to a common one was rejected on
paper, because offices could then wait for each other in a cycle. Real vectors of 250 offices were not measured.

Live edits need no further batching: the log's rounds already give about 30 frames a second.

## Keeping the link full

| Problem | Evidence | Change | Result |
|---|---|---|---|
| The window allowed for 60 ms of the receiver's log, and closed when it took longer | 10 Mbit/s were 70 to 80% busy, and 77% on 40 hosts | A thin link also acknowledges arrival, from the event loop. Arrived frames count toward a second limit | 99% from the first second, at 1,000 live edits/s. At 3,000, the shared cores were the limit, and that run was slower than before |
| The window grew by a quarter in each round trip | In the model, 2 Mbit/s with 300 ms were not found saturated within 3 s | A gain of 2.5 until a queue forms | Found within 3 s |
| A frame of 45 kB is half the round trip's bytes at 1 Mbit/s and 600 ms | 79 to 82% busy | The window has room for one large frame more | 98 to 99.6% |
| Backlogs took turns by frame. A busy channel's frame has 1.5 kB, and a large transaction's 45 kB | On the same link, 3,000 edits/s fell 42 s behind within a minute | A turn lasts for 24 kB on a thin link, and a channel counts as live for three times the stored bytes | A lag of 1.0 to 1.7 s |

The last two were measured in one run. **Failed:** subtracting a frame's transmission time from the shortest round trip. After the path's delay grew, the
estimate took the delay for transmission, and the window never opened.

A token request still waits for the earlier changes of the offices that release and grant it, because a channel keeps its commit order. During the
transaction above, requests timed out.

## The decision

A frame's round trip, minus the time that the agents state for it and minus the shortest round trip, is the time in which the link was busy.
Bytes divided by that time give the speed. The threshold is 32 Mbit/s, at which whole rows arrive about as fast as four cores apply them.

**Wrong guess:** that two saturated intervals prove a thin link. On 40 hosts whose hypervisor took a third of some hubs' cores, uncapped links turned thin.
A paused event loop delays frames as a queue does. The encodings then slowed those hubs to 6,000 rows/s, below the rate that the rule needed to end them,
and the catch-up took 218 s instead of 58.

A pause can only add delay, so each quick frame proves a lower bound of the speed. `ThinLinkRule` now works from that bound:

| Switch | Condition |
|---|---|
| On | Three intervals of 200 ms with a full window, at speeds within 30%, and at 60% or more of the highest bound of the last 3 s |
| Off after 1 s | The bound exceeds 48 Mbit/s, or exceeds the measured speed and would carry the same changes as whole rows |
| Off after 5 s | Whole rows would take under half of the measured speed. If a backlog waited, the codec is too slow, and stays off for 20 s |

A token bucket passes bursts at once, and so proves a false speed. It is recognized by saturating at the same speed again, which raises the 1 s to 8, 64 and 128.
That did not suffice [under a backlog](bug-N11-shaped-link-never-thin.md).

In the model, a host that is paused 33 to 80% of the time never turns a link thin. With real agents, uncapped links, a load of 200 and the head
office's agent stopped for a third of the time, one link was thin for 1.5 s of a cold first copy, and none afterwards.

On the 40 hosts, no fast link then turned thin, and the catch-up took 54.7 s.

Rejected on paper: the kernel's `TCP_INFO`, which sees only the first hop behind a proxy, and the spacing of reads at the receiver, which needs another message.

## 3,000 edits/s on slow links

`slow_link_at_peak` updates a number and a time in rows of 280 bytes, ten to a transaction.

| Link | Lag | Token from the busy depot | On the link |
|---|---|---|---|
| 2 Mbit/s, 300 ms, 0.3.0 | 19 s after 90 s, and growing | 14 to 19 s | 2 Mbit/s |
| The same now | 0.2 s | 0.4 to 0.5 s | 0.12 to 0.15 Mbit/s |
| 0.15 Mbit/s, 600 ms | 0.4 to 0.5 s | 0.7 to 1.4 s | 0.11 to 0.14 Mbit/s |
| 0.08 Mbit/s, 600 ms | Growing | Timeouts | Full. `status` said that 0.12 are needed |

These runs preceded the second version of the decision. The last two had a fallback, as had those at 1 Mbit/s. No office switched to it, because liveness counts bytes below TLS.

## A snapshot does not resume at a fallback

The goal was to repeat under 5% of the bytes. It is not built. The fallback's tables have another physical order and another state, so its chunks differ, and
only single rows can be matched.

| Design | Why not |
|---|---|
| The receiver states the change IDs that it has. The sender omits those rows, and returns the IDs that are no longer current | The rows that `init` or `table add` found all share one ID, so it fails for a typical first copy |
| The same with a hash of each row | About 5 bytes a row against 76 to 102, which already misses the goal, and 30 MB of state for half of 12 million rows |
| Snapshots in key order, resumed after the last key, with the earlier range's changes since the first snapshot | Meets the goal. But the builder scans page ranges on several connections, because an index scan is several times slower, and the merge needs one version vector for all rows |

The last is the next step: hash ranges of the key would keep the sequential scans, at one scan for each range. Each design makes a payload depend on another,
which the relay, the stored snapshots and a second interruption must all respect.

It was considered again before release 0.4.0, and left out. The kept ranges come from the failed hub's MVCC snapshot, and the fallback can be behind that one for some
origins and ahead for others. So no one version vector describes the merged rows, unless the fallback first catches up and then scans the kept ranges for newer changes and deletes.
That changes the builder, the header, the relay and both merges, and a mistake there loses rows silently, whereas a restart costs only time. The simulation must cover
it first. A catch-up by replay, which is the usual one, does resume.

## What stands in the way

With 22 bytes a change, 10 Mbit/s carry 56,000 changes/s. On the shared cores, the receiver's decoding and base lookups delivered 15,000, and the link was
27% busy. So a thin link's catch-up is now bound by CPU at each hop.

Live edits show the same on saturated cores. With the encodings forced on, three offices on 4 cores fell 9 and 15 s behind 3,000 `realistic` edits/s in two
runs, without a missed base in the second. Whole rows had a median delay of 0.5 s there, and the encodings 43 ms at 1,000 edits/s. It was not profiled.
