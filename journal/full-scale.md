# Catch-up at full scale

The scenario and the hardware are in `docs/performance.md`. Each row below is one run, on hosts whose speed differs by
up to a factor of 2, and the tables were seeded three times. So only large differences mean anything, and most changes
were not measured alone.

## Roofline for one office of 4 cores

| Stage | Cost for each row | For 2 million rows |
|---|---|---|
| Link, 100 Mbit/s | 29 bytes | 4.6 s |
| Seal (before the heal) | 12 µs in the WAL sender and 5 µs in the agent | not on the path |
| Validate, decode and bind in the agent, with collections | 6 to 10 µs | 12 to 20 core-seconds |
| `UPDATE` with two indexes, with full-page writes | 18 to 25 µs | 36 to 50 core-seconds |
| The WAL sender skipping the applied rows | 3.7 µs | 7 core-seconds |

The CPU figures are from a two-office run on 8 such cores and from `top` at a hub. They add up to 55 to 77
core-seconds. Live traffic and the virtual network take 1 to 1.8 of the 4 cores, so the floor is about 20 to 35 s. The median
office is in that range. The goal of 25 s at the slowest office needs less work in PostgreSQL, not a faster link.

## Runs

| Change | First hop, thousand rows/s | Head office | Slowest | Live p99 during |
|---|---|---|---|---|
| Start, with batches of 2,000 | 23 to 84 | 39 s | over 52 s | 636 ms |
| The window allows for handling time (`lanes.md`); fresh tables | 12 to 48 for 14 s, then up to 238 | 41 s | 54 s | 1,291 ms |
| Sending and receiving alternate; handling capped at 40 ms; batches of 1,000 | 32 to 112 | not measured: a host was lost | | |
| Acknowledgements pass the inbox; fresh tables | 45 to 116 | 45 s | over 60 s | 567 ms |
| The same, second run | | 34 s | 52.5 s | 517 ms |

**The three link changes did not shorten the catch-up.** Each removed a real stall: a window that closed when the peer
was busy, a session thread that only received while its inbox had frames, and acknowledgements queued behind row data.
When the rows then arrived in 22 s, apply still ended at 41 s. The link was the first bottleneck and the CPU was right
behind it. Opening the window also doubled the live p99 until the handling allowance was capped.

Keeping at most 2,000 entries of the log in memory shortened young collections at the head office from 14 to 28 ms to
3 to 7 ms under live traffic (the young generation also differed: 80 and 48 MB). During a catch-up, collections still
take a fifth of the agent's time.

## State transfer

| Change | Before | After |
|---|---|---|
| Six children share one build of the same state | 130 s for six builds on 4 cores | one build; not timed |
| A first copy inserts without `ON CONFLICT` and tombstone probes | 218 s for 12 million rows (one hub) | 140 to 195 s (eight offices) |
| A single head overwrites a known row without reading it | not measured | 23 s for a million rows |

Replay against state transfer is in `docs/performance.md`. State transfer is 1.3 to 1.4 times as fast at 6.7 changes a
row, but it blocked a local writer for 22 and 43 s, against 0.6 s at most. The first threshold, 5 million changes, saved
9 s at that price, so it was raised to what replay handles in about two minutes.

## Wrong guesses about the benchmark

The first driver wrote the backlog in transactions of 5 rows from another host, and reached 14,000 rows/s. More clients
did not help: the depot's CPU was the limit, not the round trip. It now uses 100 rows, and reaches 40,000.

## After the work on each stage

`replay-cpu.md`, `conflict-cost.md`, `state-transfer.md`, `startup.md` and `live-path.md` have the single changes.

| Code | Slowest / median office, s | Live p99 during, ms |
|---|---|---|
| Before, fresh tables | 51 / 34 | 686 |
| After, fresh tables | 58 / 34 | 243 |
| After, three later runs | 49 / 32, 44 / 31, 50 / 32 | 450, 267, 266 |
| After, with mixed JVM options | over 52 / 35 | 257 |
| In between, with four backlog connections and no checkpoint | over 47 / 27 | 353 |

Old and new ran on different hosts and were not alternated, because the stored format differs and a new copy takes 5 to 10 minutes.
**The catch-up did not get measurably shorter.** The agent fell from 0.85 to 0.5 cores at a depot, but the backends' time for each
row did not change, and the core that is now left for live changes is partly idle. A fourth connection on half of the hosts
gained 3%. What improved is the live delay.

A depot during a catch-up, in cores: apply backends 2.1 (live batches included), the WAL sender 0.3, the agent 0.5, and 0.5 for
the rest. The backends mostly wait for memory: index descents, the buffer table and page pruning. The same statement takes 14 µs a
row on a machine with more cores and about 30 here, so it alone needs 15 s of all four cores at the median host, and 25 s at
the slowest. Page faults for new WAL pages took up to 13% of a host during a checkpoint.

The deep outage took 446 s on these hosts. The merge took 386 s and began a minute after the heal; why it did not overlap with
the transfer, as it did on one machine, is examined in `state-transfer.md`.

Memory options at the depots, a quarter of the hosts each in one run:

| Options | Peak MiB | Full collections |
|---|---|---|
| `-Xmn48m -Xms104m` | 228 to 245 | 5 to 11 |
| `-Xmn36m -Xms84m` | 208 to 219 | 9 to 20 |
| A smaller old generation that shrinks at once | 212 to 227 | 11 to 24 |
| One `malloc` arena and low thresholds | 222 to 236 | 5 to 12 |
| `-Xmn40m -Xms98m` with those `malloc` settings (chosen; the next run, all hosts) | 216 to 228 | 5 to 15 |

## Not tried

- A replication origin on the apply connections would let PostgreSQL 16 and later skip applied rows before it decodes
  them. Each connection needs its own origin, and PostgreSQL 15 cannot filter.
- A `fillfactor` below 100 roughly doubles the apply rate in plain SQL. Rowship leaves the user's table settings alone,
  and after a few million updates 92% were heap-only anyway.
- Parallel apply of one large transaction or state: PostgreSQL cannot make several transactions visible at once.
