# Figures of releases 0.2.0 and 0.3.0

A depot's 2 million changes reach 40 offices of 4 cores in 60 to 63 s, beside 3,000 live edits/s. By extrapolation, **the
two-minute promise holds for a backlog of about 3.8 million such rows**, or 1.3 million on a link of 10 Mbit/s. Wider rows,
more indexes and conflicts lower these bounds. With restores, rebuilds and migrations beside a backlog of 3.6 million rows,
40 hosts needed [134 s](fault-testing.md). Slashes below separate runs.

## The cost of 0.3.0

Only this section measures 0.3.0; all other figures are from 0.2.0. The releases alternated on 32 AMD EPYC cores. The host was slightly
contended in some runs. Bulk deletes are about 23% slower, bulk inserts 20%, bulk updates 14% and single-row writes up to 7%.
The catch-ups' medians are up to 10% longer, and each ended with equal copies.

| Measure | 0.2.0 | 0.3.0 |
|---|---|---|
| Catch-up of a backlog at the slowest office, in seconds | 2.2 / 1.9 / 1.8 | 2.1 / 1.8 / 2.0 |
| Catch-up of a depot that missed all rows, in seconds | 4.0 / 3.6 / 3.8 | 4.0 / 3.7 / 4.2 |
| Single inserts/s | 8,709 / 8,035 / 8,350 | 8,225 / 8,042 / 7,247 |
| Single updates/s | 8,790 / 8,524 / 8,252 | 8,675 / 8,766 / 8,417 |
| Single deletes/s | 9,179 / 8,564 / 8,395 | 7,949 / 8,523 / 7,899 |
| Bulk inserts, 1,000 rows/s | 73 / 68 / 60 | 54 / 54 / 59 |
| Bulk updates, 1,000 rows/s | 47 / 45 / 47 | 35 / 44 / 40 |
| Bulk deletes, 1,000 rows/s | 128 / 132 / 124 | 100 / 96 / 99 |

```sh
rowship bench --offices 3 --rows 500000 --backlog-rows 200000 --missed-rows 0 --conflict-share 0 --live-duration 3s
rowship bench --offices 3 --rows 500000 --miss-all --live-duration 3s
rowship bench writes --transactions 1000 --rows 50000
```

## Replay at 40 offices

Each office has 12 million rows of about 280 bytes with three indexes. The changes are 60% updates of an indexed column, 20%
inserts and 20% deletes. The hosts are virtual machines with 4 shared AMD EPYC cores and 16 GiB, whose speeds differ by a
factor of 2 to 3. Links have 20 ms round trips and no bandwidth limit. PostgreSQL 15 has the
[settings that set-up chooses](../docs/configuration.md#server-settings).

| Measure | Result | Goal |
|---|---|---|
| Catch-up of the slowest office, which CPU bounds | 60 / 63 / 60 s | 35, **missed** |
| Catch-up of the median office | 40 / 40 / 39 s | |
| The median depot's commits meanwhile, mean | 9.7 / 9.5 / 9.8 ms, from about 5.7 | 3, **missed** |
| Their p99 | 28 / 33 / 35 ms; up to 61 at the worst depot | 20, **missed** |
| Live p99 over four links meanwhile, including the network | 356 / 364 / 385 ms | 200, **missed** |
| The same without a catch-up | 133 / 123 / 148 ms | |
| The median depot's CPU for live replication | 0.70 / 0.57 / 0.57 cores | 0.35, **missed** |
| First copy of all offices, one run | 81 to 130 s | 120, **missed** by two offices |

An office wrote 4 GB of WAL, and a depot's agent peaked at 256 MiB. In smaller runs, a row took 92 bytes on a link, and a hub
whose database was killed midway was down for 23 s and finished 38 s later. Without live traffic, an office took 1.35 to 1.95
times as long as PostgreSQL alone, against a goal of 1.4.

```sh
options="--hosts HOST,HOST,... --proxy-listen client:1080 --rows 12000000"
rowship bench $options --write-files input          # copy input to each host
benchmarks/office.sh start INDEX /srv/office input  # on each host
rowship bench $options --backlog-rows 2000000 --missed-rows 0 --conflict-share 0 \
  --transaction-rows 100 --rate 3000 --delay-ms 8 --runs 3
```

## Snapshot transfers

`rowship bench --workload narrow --miss-all --rows 12000000 --mbit-s 100 --delay-ms 8 --transaction-rows 1000` lets a depot
miss a change of every row. The first case had the 40 hosts above; the others were smaller
[scripted runs](table-exchange-tuning.md).

| Case | Seconds | Goal | Longest local commit |
|---|---|---|---|
| 3,000 edits/s in the network | 72 / 58 / 59 | 60, **missed** once | 0.24 s |
| Two hosts, 75 edits/s at the depot | 75 / 79 / 66 | 60, **missed** | 0.2 s |
| The same with 0.1.0, alternately | 357 / 379 / 373 | | 315 s |
| 3,000 edits/s at the depot | 112 / 77 / 108 | 60, **missed** | 0.3 s |
| The second case at 10 Mbit/s | 365 | 338, **missed** | 0.2 s |
| First copy | 44 / 43 / 41 | 60 | |
| The same with a replica trigger | 124 / 109 | 120, **missed** once | |
| Six depots return together | 64 to 94 | 120 | 0.23 s |

One transaction of 1.8 million rows arrives 2.8 / 3.8 / 2.4 times as fast as by PostgreSQL 15's replication.

## Against native replication

`rowship bench native --workload NAME` times Rowship and PostgreSQL 18's logical replication in turn on the same two servers.
These [runs](replay-limits.md) had 32 shared AMD EPYC cores and 128 GB. They include the reconnection and the
JIT's warm-up. `wide` had half the rows, and the last three workloads 250,000 changes.

```sh
rowship bench native --rows 1300000 --backlog-rows 1000000 \
  --set shared_buffers=2GB --set max_wal_size=3GB --set min_wal_size=1GB
```

| Workload | Times as fast | Goal |
|---|---|---|
| `heavy` | 4.0 / 4.0 | 6, **missed** |
| `uuid-key`, `hot-row`, `foreign-key`, `protected`, `unique` | 3.6 to 4.7 | 6, **missed** |
| `partitions` | 5.6 / 4.2 | 6, **missed** |
| `wide`, with rows of 1 kB | 2.4 / 2.8 / 2.7 | 3, **missed** |
| `audit`, with a replica trigger | 2.4 | 1.5 |
| `two-audits`, where two such tables alternate | 1.3 | 1.5, **missed** |
| `hot-row-audit` | 0.46 | 1.5, **missed** |

In one run, 2 million changes took 12.3 s, against 14.4 with 0.1.0 and 49 natively.

## Write cost

`rowship bench writes --transactions 2000` compares a replicated table with a plain one. These are medians of three runs with
two offices on an idle machine with 32 AMD EPYC cores, PostgreSQL 15 and `shared_buffers = 2GB`. Single rows come from 8
clients with synchronous commit, and a bulk statement has 100,000 rows.

| Statement | Result | Goal |
|---|---|---|
| Single insert, update, delete, each in turn | 69%, 74%, 75%, 69% of the plain rate | 80%, **missed** |
| Bulk insert, `COPY`, update, delete | 3.0, 3.4, 2.4, 6.0 times as long | 4, 5, 2.5, 8 |
| With `--workload partitions --rows 50000` | 3.6, 3.0, 2.4, 6.3 | The same |
| Bulk insert of deleted keys | 6.1 | 4, **missed** |
| WAL sender, per bulk row | 3.7 to 5.0 µs; plain, 0.8 to 3.2 | 3, **missed** |

[On 8 cores](statement-capture.md#after-chunks), bulk inserts took about 5 times as long with a `CHECK` or domain,
deleting every row up to 13 times, and changing keys 6 times, or 18 with partitions.

## Merging and tokens

`taskset -c 0-3 rowship bench merge` merged 200,000 conflicts in 47 / 39 / 41 s, with two offices on the same 4 cores.

The token rate (`rowship token bench`) and `verify` at this scale are not measured for this release. With a small table,
[200 offices](live-delay.md#200-offices) caught up as fast as 40. The
[journal](README.md) has earlier figures and comparisons with 0.1.0.
