# Live traffic beside a catch-up

## Problem

During a catch-up, the live p99 was 306 to 355 ms against a goal of 200, and a hub's agent used 35 to 43 CPU-seconds against
a depot's 22. Both goals are still missed, and so is a mean commit of 3 ms.

Unless stated, runs are on 8 hosts of 4 cores with 4 million rows, a backlog of 1.2 million and 3,000 edits/s. Round trips
are about 2 ms, so add 36 ms to compare with the goal. The five depots share those edits, which is far more for each than
with 40 offices. A host's speed varied by up to a factor of 2 between runs.

## Profile

A hub's agent among 40 offices used 0.85 cores: apply 25%, collections 20%, TLS and sockets 11%, joining segments again for
slow children 9%, the rest of shipping 13%, receiving 5% and retention 3%. Young collections took 5 to 15 ms every 70 ms. Full
ones took 40 to 140 ms, five to nine times a run, in each of the five agents on the probe's path.

Timestamps at each stage, for one origin:

| Stage, ms | Undisturbed mean | Mean in a catch-up | Mean of its slowest 4% |
|---|---|---|---|
| From the edit until it is decoded | 1 | 9 | 16 |
| Waiting for five log commits | 46 | 51 | 73 |
| Their statements | 4 | 20 | 58 |
| Four links, from the log to the peer's session | 5 | 60 | 171 |
| Apply | 7 | 30 | 64 |

No stage dominates. Each wake-up waits for a core or for a collection, mostly while the backlog is still in transit.

## Changes

One run each, in this order, and all but the first with cold agents, so only the collection counts are firm.

| Change | Full collections at hub-1 and at a depot | Live p50 / p99, ms | Decision |
|---|---|---|---|
| Before | 9, 6 | 141 / 414 | |
| Rounds (`live-cpu.md`). Retention reads only headers, frames reuse their buffer, and only segments up to 16 KiB are joined | 6, 4 | 164 / 386 | Kept |
| A log tail of 2 MiB instead of 4, and `TargetSurvivorRatio=100` | 1, 0 | 133 / 326 | Kept |
| A young generation of 55 MB instead of 40, in the same initial heap | 1, 0 | 140 / 408 | Kept: a quarter fewer young collections |
| The window allows 20 ms of handling instead of 60 | 0, 0 | 119 / 317 | Rejected: within the noise, and it can starve a slow peer (`full-scale.md`) |

The agent's threads share one scheduler group, with the weight of one backend. Raising that ninefold in alternate 2 s periods of
one run lowered the p50 from 123 to 93 ms, and the slowest 4% from about 340 to 230. Three runs each, with all kept changes:

| | Before | With the higher weight (commit b005acbf) |
|---|---|---|
| Live p99, ms | 414 / 375 / 601 | 233 / 204 / 275 |
| The median depot's mean commit, ms | 7.5 / 7.1 / 10.6 | 10.6 / 10.6 / 12.2 |
| Its p99, ms | 21 / 22 / 28 | 32 / 36 / 35 |
| Full collections at hub-1 | 9 / 9 / 8 | 0 / 1 / 0 |
| Its agent, cores | 0.86 / 0.87 / 0.85 | 0.87 / 0.81 / 0.80 |
| A depot's peak memory, MB | 249 / 256 / 249 | 232 / 231 / 232 |
| Slowest office, s | 32 / 39 / 41 | 37 / 37 / 36 |

**The weight was withdrawn:** it moves the wait from replication to the applications, and still misses the goal. Under systemd,
`CPUWeight` should have the same effect, which was not tested.

## The limit

Apply keeps the cores about 90% busy, so the agent and the applications queue behind it. An undisturbed commit already takes 3 to
5 ms from this driver. The remedy would be a lower priority for the backlog's backends, which an agent under another user cannot
set. A backlog connection fewer costs 12% of the catch-up (`replay-tuning.md`). A hub with three children gained at most 6%, and
one with six was not measured again. Each link still needs its own TLS records and compression stream.

## A hub's crash

With 12 million rows and a backlog of 2 million, a hub's database was killed in mid catch-up, once. It was down for 23 s: 16 of redo and 6
of checkpoint. The links opened 6 s later, of which 5 were a marker's wait for the slot to read 2.6 GB again. The hub took 85 s
instead of 47, and the network 85 instead of 71. The agent now skips that marker if its log has the whole outbox. That was not timed again.

## 200 offices

Four offices shared each host of 4 cores, through a temporary change of the harness's ports. The table had 200,000 rows, the backlog
150,000, and live traffic 500 edits/s. Each size ran twice, the first time with cold agents. All copies were correct.

| Offices | Slowest office, s | Median depot, s | Head office, s |
|---|---|---|---|
| 40 | 65.6 / 26.9 | 21.8 / 13.0 | 9.4 / 6.9 |
| 200 | 65.6 / 24.7 | 19.7 / 14.8 | 20.1 / 16.5 |

The slowest host decides the first column. A head office with 30 children and a quarter of a host is the next limit: in the first run,
no office beyond it finished in under 16 s.

One run of the light workload at 8 offices, with 12 million rows, took 18 to 49 s for each office. The goal is 25.
