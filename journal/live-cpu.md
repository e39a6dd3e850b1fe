# The CPU of live traffic

A profile of 16 offices at 1,200 edits/s, on a busy machine, had no hot spot. Without the compiler, a depot's agent spent 43% in apply,
28% on its link and 16% in the log writer, mostly in wake-ups and system calls. A hub spent 11% compressing small frames. All of that is
paid for each log commit, 125 times a second.

So the commit interval now grows with the row rate, from 8 ms at 1,000 rows/s to 20 ms at 2,500. Light traffic, such as a token
handoff, keeps its delay. Three alternating runs on 32 idle cores, with the compiler still active:

`rowship bench --offices 16 --rate 3000 --rows 20000 --backlog-rows 100 --delay-ms 10 --live-duration 36s`

| | 8 ms | 20 ms |
|---|---|---|
| Median depot's agent, cores | 0.47 / 0.49 / 0.46 | 0.30 / 0.33 / 0.28 |
| Its backends | 0.33 / 0.34 / 0.32 | 0.20 / 0.22 / 0.19 |
| Its WAL sender | 0.05 | 0.05 |
| Median hub's agent | 0.70 / 0.71 / 0.68 | 0.37 / 0.42 / 0.35 |
| Delay over four links, p50, ms | 73 / 74 / 74 | 100 / 107 / 95 |
| p99, ms | 86 / 86 / 85 | 107 / 114 / 102 |

A depot falls from 0.86 to 0.54 cores, for 21 ms at p99. The target of 0.35 is missed. A hub's WAL sender, which only discards
applied rows, takes 0.02 cores. `wal-sender.md` has its cost in a catch-up.

## Rounds

A warm depot among 40 offices still had no hot spot. Its agent spent 32% in apply, which is about ten statements a batch, 17% in
the log writer, 21% on its link and 8% in the scheduler. A longer interval alone would be waited for three times on the way up the tree.
So the applier and the children now get entries once in a round of 32 ms, and the parent also in the middle of it.

40 offices on ten hosts of 4 cores, with 200,000 rows and 3,000 edits/s. The agents switched variants every 10 s. These are the last
three periods of each, in cores for one office of the median host, without the JIT compiler's threads:

| | 20 ms, no rounds | **Rounds of 32 ms** | Rounds of 48 ms |
|---|---|---|---|
| Agent | 0.31 / 0.31 / 0.31 | 0.28 / 0.29 / 0.27 | 0.27 / 0.25 / 0.24 |
| Backends | 0.28 / 0.28 / 0.29 | 0.25 / 0.26 / 0.25 | 0.25 / 0.22 / 0.24 |
| With the WAL sender | 0.63 / 0.63 / 0.63 | 0.57 / 0.58 / 0.54 | 0.56 / 0.51 / 0.52 |

That gains a tenth. On 8 hosts with 2 ms round trips, the p50 went from 76 / 60 / 63 ms to 69 / 61 / 60, and the p99 from
94 / 71 / 75 to 107 / 99 / 98. Extrapolated, an endless round would still cost about 0.46 cores on these hosts, so no interval
reaches 0.35. The guess that most of the cost is fixed for each batch no longer holds: it is now about a fifth. The compiler adds
0.2 cores for the first minute. A comparison on one machine of 32 cores was lost in its host's noise.

## The replication socket's small window is gone

`large-transactions.md` gave the socket a 16 KiB receive buffer, so that the WAL sender's messages shared TCP segments. After about 30
transactions of 3,000 rows, the window could stay below the segment size (12,420 against 14,822 bytes), and data then moved only on
200 ms probes. The kernel derives the window from the buffer and from past segments, so no small size is known to be safe. The socket now has the defaults.
What that costs is unknown: on a busy machine, an insert of 700,000 rows was visible at a neighbor 10.5 and 12.2 s after its commit, against
13.7 s in one run with the small window.
