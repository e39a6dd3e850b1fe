# Baseline

The tag `baseline` is commit `2a4041886ca57ac8cecd642a8f6ab2edf2b58631`: the first on which the 40-office demo held
3,000 edits/s through a depot's return and passed `verify`. Later versions are measured against it.

Command: `bin/rowship demo`. That is 1 + 6 + 33 offices, 100,000 shipments, 3,000 live edits/s, a backlog of 20,000
rows, 20,000 missed rows and 200 conflicts, on unthrottled loopback links, with TLS, fsync and PostgreSQL 15.

All 40 servers and agents ran on one virtual machine with 32 cores and 125 GiB. **The machine was shared** with builds
and other test clusters: the load average was 35 before the run and 163 at its end. This is one run, so the figures
show that it works and are no yardstick. For a comparison, run the tag and the candidate alternately on an idle machine.

| Figure | `baseline` | An earlier run, at cb7b80f |
|---|---|---|
| Start, until every office has the rows | 39.1 s | 38.6 s |
| Live edits/s before the cut | 3,004 | 2,502 |
| Live edits/s during the catch-up | 3,074 | 2,841 |
| Catch-up | 6.97 s | 11.85 s |
| Live p50 / p99 before the cut | 430 / 976 ms | 738 / 1,329 ms |
| Live p50 / p99 during the catch-up | 554 / 1,961 ms | 943 / 1,460 ms |
| Settled after the last edit | 1.14 s | 1.06 s |
| Wire bytes a row, from / to the depot | 30.0 / 42.5 | 29.8 / 42.4 |
| Peak agent RSS, depot / hub or head | 238 / 241 MiB | 231 / 224 MiB |
| Result | correct; `verify` passed in 3.5 s | correct; `verify` did not exist yet |
| Wall time | 107 s | 107 s |

The earlier run shared the machine with more test clusters, and its writers fell behind. In it a depot's agent used
34 s of CPU, of which 16.5 s were the JIT compilers (12.8 s C2, 3.7 s C1), against about 10 s in its server's
long-lived backends. So a two-minute run of 40 JVMs on one machine measures warm-up and CPU contention to a large part.
With 7 offices, 20,000 shipments and 1,000 edits/s, shortly before cb7b80f, live p50 / p99 were 24 / 76 ms.

## A false ratio of 7

With `track_commit_timestamp` on, which Rowship now requires, native replication on PostgreSQL 18 took 32 to 37 s for a
million rows instead of 15 to 20. The likely cause is a logged conflict for each row that the subscriber had seeded itself. The
benchmark now seeds it under its replication origin, which restored the native rate.
