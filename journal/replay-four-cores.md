# Replay on four cores

## Problem

The goal is 35 s for 2 million changes of the heavy workload, and 1.4 times what PostgreSQL needs alone. It was not reached:
the final settings equal a tuned release 0.1.0, at a median ratio of 0.98 for the same host. What changed is that set-up now gives
these settings, and that the WAL and the p99 of a commit are about half.

## Runs

Ten hosts of 4 cores, with the workload of `docs/performance.md`, so each depot also served 300 to 750 local edits/s. Each row is one run, in this order and not alternating. The same host varied by
tens of percent for no visible reason, so only the WAL and the commit latency are firm.

| Build | `shared_buffers`, `max_wal_size`, compression | Offices, s | WAL, GB | Depots' commit p99, ms | Live p99, ms |
|---|---|---|---|---|---|
| c697abc | 4 GB, 8 GB, off | 42 to 89, median 60 | 10 | 55 to 66 | 323 |
| 0f4a4ab, one change for each host | See below | 31 to 76 | 4 with lz4 | 27 to 52 | 328 |
| PostgreSQL alone, `experiments/postgres_alone.sh` | Mostly 6.4 GB, 8 GB, lz4 | 18 to 28 | | | |
| 685d30a with the 20 ms commit interval | 4 GB, 6 GB, lz4 | 52 to 107, median 62 | 7.5 | 41 to 66 | 345 |
| The same | 4 GB, 9.6 GB, lz4 | 41 to 82, median 53 | 4.3 | 20 to 35 | 282 |

The second run, as each host's time over its own time in the first:

| Change | Ratio |
|---|---|
| None: the new apply pipeline alone | 1.01 |
| lz4 | 0.91 |
| 6.4 GB of buffers | 0.98 |
| Both, on two hosts | 0.69 and 1.01 |
| Both, and 4 or 6 backlog connections instead of 3 | 0.50 and 0.89 |
| Both, and batches of 4,000 with a young generation of 120 MB | 0.65, at 324 MiB of memory |
| Both, and huge pages | 0.85 |

A further run did not repeat the gains of 4 connections (0.71) or larger batches (1.01), but a stall of several minutes preceded
it. Neither was adopted; 4 connections deserve a proper test. A quarter of the free disk for WAL was a wrong guess: a checkpoint starts
at `max_wal_size` / 1.9, and each page then needs another image.

## The limit

The cores are 89 to 94% busy, so more overlap can gain a tenth at most. A depot that took 52 s used 183 core-seconds: 110 in
the apply and log backends, 22 in the agent, 14 in the WAL sender, 20 in applications and 17 elsewhere. PostgreSQL alone took 21 s
there, or at most 84 core-seconds. A ratio of 1.4 allows 118, which the WAL sender and the applications already use up.

The profile is flat and bound by memory: B-tree comparisons and page checks 8%, the buffer table 5%, lz4 4 to 6%. The kernel has
about a quarter of the busy samples. Under live traffic no Java method has 1%, so the cost follows the number of commits.

## Faults

A hub's database that was killed 15 s into the catch-up was down for 23 s, and the hub took 91 s instead of 62. With `rowship status`
started every second on the head office, that office took 61 s instead of 52. Its agent used 1 more core-second, and the rest of the
host 35 more, presumably in the command's own JVMs.

## Two offices

`rowship bench native` with 300,000 changes on 16 cores, a new agent for each figure, and another such run on the other 16 cores.

| Seconds | `heavy` | `uuid-key` | `hot-row` | `protected` | `light` |
|---|---|---|---|---|---|
| c697abc | 2.02, 1.88 | 1.90 | 1.82 | 1.87 | 1.37 |
| 446b16d | 2.46, 2.34 | 2.51 | 2.40 | 2.44 | 1.63 |

So this case became a quarter slower. Turning lz4 off did not lower the backends' CPU time. The agent uses about 3 µs more for each
row, which matches its scheduler thread's CPU time. The likely cause is `TokenGate`: if any table is protected, it reads and
decompresses each segment on that one thread before a worker does so again.
`replay-tuning.md` later refuted that guess.

Sixteen connections, batches of 2,000 and a young generation of 160 MB all stayed within the noise, at 1.4 to 2.4 s for 250,000
changes. Against commit 2a40418, alternately on a busy machine, 200,000 changes took 2.1 / 2.5 / 2.8 s instead of 3.6 / 4.6 / 4.4;
c697abc took 1.7 / 2.6 / 3.4.

The older scripts in `experiments/` import `benchmarks/two_offices.py`, which is in commit c697abc.
