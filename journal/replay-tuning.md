# Connections and batches of a replay

## Problem

An office on 4 cores needed 2.1 to 3.2 times as long as PostgreSQL alone, and two offices on idle cores were a quarter slower than
c697abc (`replay-four-cores.md`). Only one change was kept, a backlog connection for each core. Both goals are still missed.

## Profile

A new agent on 4 idle cores applies 400,000 changes of the heavy workload in 6.2 s and about 21 core-seconds: 11.7 in the server,
1.9 in its WAL sender, 4.0 in Java threads, 3.2 in the JIT compilers and 0.3 in collections. So the cores are about 85% busy.

The rest is from a busy machine. The `UPDATE` has three quarters of the apply statements' time, the `DELETE` and the `INSERT` a tenth
each, and tombstones under 4%. In the server, B-tree descent has at least 16% of the samples, the buffer table 5%, lz4 4% and
`unnest` 2%. That leaves little to gain from other statements, so none was tried. Anti-entropy starts no step while 50,000 rows
are pending; one profile still had a few of its samples during a catch-up, which is unexplained.

## Options

Each figure is a time over the control's. "Idle" is the mean of three alternating runs of `experiments/replay_variants.py`, with
1 million rows, PostgreSQL 15 and no live traffic; the control's runs took 5.2 to 6.8 s. "Hosts" is one run of the full benchmark on
40 hosts in five groups, as the median depot against its own earlier runs, over the control group's. Each later row includes the
first. `experiments/replay_variants.patch` adds the variants to commit ae324ba.

| Variant | Idle | Hosts | Hosts: a local commit's mean and p99 | Decision |
|---|---|---|---|---|
| A cache of chunks, and a token gate that parses only stamps | 1.01 | 1.03 | 0.97, 0.94 | Rejected: no gain |
| 4 backlog connections instead of 3 | 0.96 | 0.88 | 1.04, 1.11 | **Kept** |
| Those, with batches of 4,000 and a young generation of 120 MB | 0.88 | 0.81 | 1.22, 1.54 | Rejected: commit latency and 80 MB |
| 4 connections, and only the C1 compiler | 0.91 | 1.02 | 1.03, 1.13 | Rejected: a long catch-up costs the agent 37% more CPU |

The idle gain of the fourth connection is within the noise, so the decision rests on the hosts. Batches of 2,000 and 3,000 in the
present heap raised the collections from 0.3 s to 0.5 to 1.1 s, without a clear gain. The cache may still help hubs, whose shippers
each read every chunk: five hubs with it had ratios of 0.79 to 1.09, but another 1.77, and the control 1.70.

## Two offices

`TokenGate` was a wrong guess for the regression. The whole scheduler thread uses 1 µs a row, of which the gate is about 0.4.
`replay-limits.md` continues the search. With 300,000 changes of 500,000 rows on 16 idle cores and PostgreSQL 18:

| Variant | Rowship, s | Native, s |
|---|---|---|
| No token gate | 2.68 / 2.34 / 2.31 | 6.28 / 6.08 / 6.19 |
| Batches of 4,000 and a young generation of 160 MB | 2.49 / 2.58 / 1.88 | 6.42 / 6.33 / 5.98 |
| Unchanged, with 400,000 rows | 2.66 | 6.51 |

Two attempts gave no figures, because their timeouts were too short: seven clusters side by side on an overloaded host, and three
runs of each workload in 110 s. Most of the time of `bench native` is outside the timed catch-ups.
