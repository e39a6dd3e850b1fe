# What limits a replay

## Problem

Two offices seemed a quarter slower than c697abc, and an office on 4 cores needed 2.1 to 3.2 times as long as PostgreSQL alone.
`experiments/replay_restored.py` replays one backlog of 2 million changes into a restored depot with a new agent and no live
traffic. The same host varied by 25% within minutes, so variants alternate, and a single run means little.

## The regression

With 4 million rows on 8 cores and PostgreSQL 18, it is 6 to 7%.

| Build | First host, s | Second host, s | JIT compilers, core-seconds | Scheduler and other agent threads |
|---|---|---|---|---|
| c697abc | 19.1 / 18.4 / 16.7 | 31.7 / 30.8 / 29.6 | 6.8 and 10.8 | 3.7 and 7.3 |
| 73b254b | 19.3 / 19.5 / 18.7 | 34.8 / 32.7 / 31.3 | 9.1 and 15.6 | 5.7 and 11.4 |
| The same without lz4 | 18.5 / 17.2 | 33.2 | | |

lz4 has about 4% of the backends' time, and the token gate 0.4 µs a row. Both stay. Most of the rest appears to be a fixed cost,
which weighed far more in the earlier backlogs of 300,000: more code to compile, and anti-entropy. A new cluster has a comparison
due, and the server's log shows a step that starts as the link heals, before 50,000 rows are pending. That is not fixed, and the
quarter was not reproduced piece by piece.

The new triggers were a wrong guess. Interleaved updates of 700 rows took 28.1 µs a row without triggers, 28.8 with the old
kind and 29.0 with the new. Only small statements paid: one row took 82 µs instead of 58, because each statement that assigns
`_token_epoch` parses the conditions of the restamp triggers. Updates now omit an epoch of 0.

The method had a fault too: `bench native` started its clock without waiting for the sender to capture its backlog.

## Four cores

PostgreSQL 15, 12 million rows, 16 GiB. Ratios are of mean times.

| Variant | Time | Runs | Decision |
|---|---|---|---|
| `shared_buffers` of 6.4 GB instead of 4 | 0.87: 31.8 s against 36.4 | 15 each | **Kept.** The WAL displaced the table from the kernel's cache. With less idle time, a commit's mean rose from 7 to 9 ms and its p99 from 33 to 41 |
| Huge pages | 0.78 / 0.90 / 0.89 | 3 | A setting of the host, which set-up cannot make |
| Batches of 3,000 and 80 MB more heap, `experiments/growing_batches.patch` | 0.98 | 6 | Rejected: commits took 18% longer. Single runs had suggested 0.85 |
| Batches of one segment on 5 connections | 1.17 | 6 | Rejected |
| 6 connections | 0.94 / 0.94 / 0.98 | 3 | Rejected: a commit's p99 rose from 45 to 65 ms |
| The parallel collector | 1.02 | 6 | Rejected |
| Only the C1 compiler | 1.06 to 1.23 | 3 | Rejected: TLS loses its intrinsics |
| Fewer C2 optimizations | 0.97 | 6 | Within the noise |
| An old MVCC snapshot, which prevents pruning | 0.98 / 0.99 | 2 | Rejected |
| `wal_init_zero = off` and 64 MB of `wal_buffers` | No gain | 3 | Rejected |

At commit d920cf0, three runs on each of four hosts averaged 38.4, 35.0, 25.6 and 33.4 s. `experiments/postgres_alone.sh`, in turn
with them, took 19.7, 22.7, 19.0 and 22.7 s. So the ratio is 1.35 to 1.95 without live traffic. The agent peaked at 216 to 231 MiB.
One run of 33.1 s had 132 core-seconds:

| Share | Core-seconds | Limit |
|---|---|---|
| Backends | 75 | About what PostgreSQL alone needs. The largest symbols are B-tree descent 14, the buffer table 7 and lz4 6. Tombstones have 3% of the statements' time and the log 2% |
| WAL sender | 11 | It polls its socket after each of 11 million WAL records, so an origin filter would save only a part |
| Agent: workers, other threads, collections | 7, 9, 1 | |
| JIT compilers | 7 | Mostly once in an agent's life |
| The server's background processes | 4 | |
| Idle | 8 | More connections use it, at the cost of commit latency |
| The sender, the link proxy, the measurement and kernel threads | 10 | By subtraction |

## Forty hosts

Commit 692e23ef, three runs on the same hosts, against the three earlier runs on other hosts, so the comparison is rough. The slowest office fell from
74 to 88 s to 60 to 63 s, and the median from 46 to 40 s. The median depot's mean commit rose from 6.5 to 9.7 ms, and its p99 from 20 to 33 ms.
The fourth connection and the larger `shared_buffers` had each shown such a cost by themselves. Such a commit takes 5.7 ms without a catch-up,
so the goal of 3 ms is out of reach on these hosts.

The median depot used 138 to 144 core-seconds: 94 to 98 in backends, 17 to 21 in the agent and 13 in the WAL sender, with its cores
about 92% busy. In the first two runs the slowest office was one hub on a slow host, with 218 and 238 core-seconds. Its backends alone
needed 128 and 141, which is 32 to 35 s of four cores. So CPU bounds the catch-up, and the goal of 35 s leaves that host nothing for the agent.

## Many cores

With a young generation of 40 MB, collections paused the agent for a sixth of a catch-up. 200 MB gave 0.88 and 0.79 of the time
on the two 8-core hosts. On 32 idle cores with 120 MB, in single runs:

| Connections | Seconds | Backends that run | That wait for the agent | For a page's lock |
|---|---|---|---|---|
| 8 | 10.8 | 5.3 | 1.5 | 0.3 |
| 12 | 8.7 | 6.5 | 3.1 | 0.8 |
| 16 | 8.4 | 7.4 | 4.0 | 1.9 |
| 24, with batches of one segment | 10.0 | 6.8 | 11.9 | 2.2 |

With 55 MB, 12 connections gained 2%, because they overflow the survivor space. So the young generation now follows the host's
memory, from 52 to 100 MB, and the connections follow the heap, from 8 to 12.

A change costs the backends 27 to 38 µs, and native replication's one worker 21 to 31. Six times its rate therefore needs eight
backends running throughout. Commit order and the hot index pages allow about seven, and the JIT's warm-up takes more. The result
is 3.6 to 5.6, which misses the goal. Rows of 1 kB, at 2.4 to 2.8, keep only four backends running; what bounds them was not found.

The figures in `docs/performance.md` come from up to eight clusters on one machine. `experiments/native_barrier.patch` let each
Rowship catch-up run alone, and the native ones together. The machine's host was contended at times, and a timeout ended the
later runs. Without that patch, four clusters disturbed each other: 1.8 to 5.2, and 1.0 to 1.7 for 1 kB rows.

## Conflicts

A million conflicting updates of narrow rows took 42 s on 4 cores, and 74 s while the sender merged its side on the same cores.
Logging the losers has 43% of the statements' time, writing the winners 27%, locking and reading the rows 12%, and the failed fast
path and the lookup of earlier losers 9% each. No saving above a tenth was in sight, so nothing was changed.
