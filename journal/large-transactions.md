# Large transactions, and the other misses of two offices

`benchmarks/two_offices.py` missed 3 times the native rate for `bulk`, `wide` and `delete`. "Busy" figures are single
runs on 8 cores of a machine with a load average of 50 to 80. "Idle" ones are from a machine with 32 cores of its own.
All are on PostgreSQL 18.

## Timelines before

| Workload | Stages | Bound |
|---|---|---|
| `bulk`, 1 million rows, busy | Sealing 11.4 s, the link 0.3 s, apply 20.6 s, in series. Native: 19.5 s, overlapped | One backend: 20.5 µs a row, against 19.7 for native |
| `update`, 1.2 million, idle | The last segment arrived with the end of the catch-up, after 6 to 7 s | The origin's WAL sender, at 16 µs a row (busy), fell behind the writers |
| `wide`, 300,000, busy | Logged after 2.8 of 5.5 s | 35% of the receiving agent's samples were collections, with 21 full ones |

The first segment is logged 0.1 to 0.2 s after the heal, so the fixed delay is small. Native's clock starts once its
slot is active, and Rowship's includes the redial. That was left as it is.

## Changes

| Change | Gain by itself, busy |
|---|---|
| Stream open transactions into a parcel | Sealing after the commit fell from 11 µs a row to under 1 |
| Pause the sealer's reads, with a receive buffer of 16 KiB | 16.7 / 15.7 µs a row became 10.7 / 8.7 / 9.8. `send` fell from 59% to 19% of the WAL sender |
| Backlog batches of at most 400 KiB | 21 full collections became 5, and 5.5 s became 4.7 |
| Tombstones without `ON CONFLICT`, in a savepoint | 10.2 to 7.1 µs a row, as medians of 150 interleaved statements |
| A local cluster's servers no longer inherit `MALLOC_*` from the launcher | Not timed alone. Page faults were about 4% of the `bulk` profile. It applies to both systems |

`write-cost.md` rejected pauses alone, which gained 12%. The small window probably makes the difference: while it is
open, each message still crosses the whole loopback stack. The two were not separated here.

Together, idle, alternately with commit 2135d39, in seconds:

| Workload | Before | After |
|---|---|---|
| `bulk`, 1 million | 25.2 / 25.5 / 25.7 | 17.9 / 16.2 / 15.4 |
| `update`, 1 million | 6.0 / 6.5 / 4.7 | 4.1 / 3.7 / 4.4 |
| `delete`, 1 million | 5.5 / 6.5 / 4.4 | 3.7 / 3.5 / 3.0 |
| `wide`, 350,000 | 5.9 / 5.7 / 6.7 | 4.7 / 4.9; a time limit for the whole round ended one run before this workload |

Only the "after" runs had native replication on the same servers. The effect on live delay was not measured.

## Aborted subtransactions

`state-transfer.md` refused streamed rows, because one missed Stream Abort message would replicate a rolled-back row.
The sealer now ignores those messages for subtransactions. It stores each row's transaction ID in the parcel, and asks
`pg_xact_status` at the commit. Such a transaction is encoded twice, which was not timed. This also removed the
switching of modes, which decoded the slot's WAL again.

## What did not help

`experiments/catch_up_waits.py`, idle, in seconds, before the sealer's pauses:

| Backlog connections | 400,000 updates after a vacuum | 300,000 wide rows |
|---|---|---|
| 8 (kept) | 2.8 / 2.3 / 2.7 | 4.9 / 4.8 / 4.4 |
| 16 | 3.0 / 3.0 / 3.5 | 4.4 / 4.1 / 3.9 |

With either, 3 to 4 backends were on a CPU. The others waited for buffer locks, for the table's extension lock or for
the agent. Which buffers they are was not established.

`bulk` cannot reach the goal with atomic visibility: PostgreSQL cannot commit two backends' work at once, and one backend
costs what native's does. Overlapping the link with apply would save only 0.3 s on loopback, and was not built.

## The other workloads

Ratios to native, before (commit 5972e8e or earlier, other hosts) and on commit cba04c1. They were not alternated, and native
was slower in the later runs, so Rowship's own rate is the better comparison: `update` of 2 million rows rose from 173 / 243 / 195
to 252 / 270 / 285 thousand a second, and `insert` was 370 / 273 and is 266 / 294 / 317.

| Workload | Before | After |
|---|---|---|
| `update` | 3.0 / 3.9 / 3.6 | 4.1 / 5.7 / 6.0 |
| `indexed` | 4.2 / 3.8 / 2.8 | 5.1 / 5.7 / 6.0 |

At half that size and alternately, the baseline commit 2a40418 took 5.9 / 6.2 / 5.8 s, and the code before these changes 5.4 / 5.7 / 4.9 s.
