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
applied rows, takes 0.02 cores. Filtering those by replication origin needs PostgreSQL 16 and a slot for each apply connection, and was not built.

## The replication socket's small window is gone

`large-transactions.md` gave the socket a 16 KiB receive buffer, so that the WAL sender's messages shared TCP segments. After about 30
transactions of 3,000 rows, the window could stay below the segment size (12,420 against 14,822 bytes), and data then moved only on
200 ms probes. The kernel derives the window from the buffer and from past segments, so no small size is known to be safe. The socket now has the defaults.
What that costs is unknown: on a busy machine, an insert of 700,000 rows was visible at a neighbor 10.5 and 12.2 s after its commit, against
13.7 s in one run with the small window.
