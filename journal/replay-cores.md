# The CPU of a catch-up, once more

## Problem

The goals were 1.3 times PostgreSQL's own time on 4 cores, and 6 times the rate of its logical replication on 32. [At full size](where-the-time-goes.md), the median host took 2.0 times as long.

## Four cores: the goal is missed

`experiments/replay_restored.py` with a million changes of 4 million rows, a new agent and no live traffic. The machine's other cores were busy. Core-seconds in two runs, and shares of `perf`'s samples:

| Part | Core-seconds | What it consists of |
|---|---|---|
| Backends | 31.4 / 28.3 | The `UPDATE` has 71% of the statements' time, tombstones 5% and the log 2%. The first touches of index pages and of the buffer table are 16% of all samples, lz4 3% and the arrays 2% |
| WAL sender | 4.6 / 4.2 | It reads 5.3 records for each change, and polls its socket after each |
| JIT compilers | 4.9 / 4.1 | Once in an agent's life. They had 2.9 of 160 at full size |
| Apply workers | 3.4 / 2.8 | The interpreter has 1.4% of all samples during the warm-up, and no method over 0.2% |
| The agent's other threads | 5.0 / 4.2 | GHASH has 1% until C2 has compiled its caller |

At full size PostgreSQL alone needs 80 core-seconds, so a ratio of 1.3 allows 104. The backends take 100 of them, with the live edits, the tombstones and the log.
The goal would therefore need the agent's 21 and the WAL sender's 13 to vanish. No change of more than 2% was in sight, except these, none of which was built:

| Option | Gain, at most | What stands in the way |
|---|---|---|
| Polling the outbox during a catch-up, without a slot | 8% | [The commit order](wal-sender.md) would rest on timestamps, and a crash in that mode would need a scan of all stamps |
| The SQL functions for decoding, which poll no socket | 4% | Each call reads again from the slot's restart position |
| No row lock before each update | [2 to 4% of an update](replay-cpu.md), and one of its WAL records | PostgreSQL takes it for any `BEFORE UPDATE` row trigger, also an inactive one |
| Huge pages | [10 to 22%](replay-limits.md) | A setting of the host |

Rows with long values were a hard case that no earlier profile had: [they gained](long-values.md) a factor of 2 to 9.

## 32 cores

`experiments/replay_cores.py`, with the number of connections and the batch size switched in a running agent (`experiments/replay_cores.patch`). Seconds from the first logged row, in single runs.
A star marks a new agent, and an exclamation mark a run in which more than two connections waited for the WAL's write lock on average.

| Workload | 12 connections | 16 | 20 or 24 | Batches 2 or 3 times as large |
|---|---|---|---|---|
| `heavy`, 500,000 changes, 5 in a transaction | 3.05\*, 3.79! | 2.19 | | 2.95 on 12 |
| The same, with a young generation of 220 MB | | 2.68\*, 2.26 | 2.19 | 2.82 on 16 |
| The same, with the parallel collector and 6 compilers | | 2.34\*, 4.22! | | |
| `wide`, 200,000 changes | 3.27\*, 4.72! | | 2.28 | 2.31 on 12 |
| `light`, 500,000 changes, 1 in a transaction | 1.92\*, 1.61 | 1.53 | | 1.82 on 12 |

In the same session, `rowship bench native --runs 2` gave 2.98 and 3.01 s against 14.5 and 15.2, or 4.9 and 5.1 times.

- The backlog is logged in a third to a half of the time, so the link and the log's writer are not the limit. Small transactions cost nothing more.
- A change costs the backends 35 to 47 µs here, against 29 in native replication. Six times its rate needs 8 to 9 of them running; 12 connections keep 5 to 6 running, and 16 keep 7 to 9.
- From 16 connections on, the added ones wait for the WAL's insertion locks: 1.3 to 1.8 of 16, and 5.0 of 24.
- A wrong lead: the apply workers seemed to use 5 to 9 core-seconds. The script had counted the whole life of each pooled thread that changed its name.

**Nothing was changed.** 16 connections may reach the goal, and a larger `wal_buffers` may remove the marked stalls. But single runs differ as much as that gain, [an earlier test](replay-limits.md)
found only 3% for 16, and no idle machine was free for alternating runs. With the patch applied, this compares the connections, and `SETTINGS` the buffers:

    replay_cores.py bin/rowship heavy 1600000 500000 5 12,10,4 16,10,4 12,10,4 16,10,4 12,10,4 16,10,4 12,10,4
