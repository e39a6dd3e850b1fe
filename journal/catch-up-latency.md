# What a catch-up costs applications

## Problem

The goals on 4 cores are a live p99 of 200 ms during a catch-up and a local commit p99 of 20 ms. On 40 hosts they were 375 and 30 ms. With 15,000 live
edits/s, the live p99 was 2.6 s. Nobody had traced what the slow ones wait for.

## Method

`experiments/catch_up_trace.py` runs `rowship bench`. It samples the applications' wait events every 5 ms, and names a wait for the WAL lock by what its holder
does. It reads each agent thread's time in the run queue, and adds a timestamp at each stage of a live segment. It can spread one office's edits over 34
invented origins, and add a bulk load. The benchmark's check of the copies does not apply to those runs.

"Pinned" runs are on a virtual machine of 32 cores, with 4 for each office, one ext4 disk for all, and links of 8 ms each way. Its virtual CPUs waited for
their host for 3 to 1,600 s in a run, and that decides many figures. "Shared" runs have all offices on 4 cores of a busy machine. In "paired" runs, a setting
changes every 3 s of one shared run, which cancels that noise.

## Where slow commits wait

Shares of the samples of statements that took at least 15 ms, at the busiest depot, before any change. There are three offices and 3,000 edits/s.

| Run | Commit p99 before / during, ms | WAL sync | Creating a WAL file | CPU or run queue | WAL insert lock |
|---|---|---|---|---|---|
| Pinned, quiet host | 13 / 20 | 46% | 22% | 15% | 8% |
| Pinned, quiet host, 5% conflicts | 10 / 20 | 51% | 17% | 14% | 13% |
| Pinned, busy host | 21 / 33 | 73% | 1% | 10% | 6% |
| 32 cores for all, very busy host | 33 / 118 | 67% | 15% | 8% | 5% |
| Pinned, on tmpfs | 2 / 19 | 0 | 40% | 32% | 19% |

A commit flushes the applier's WAL with its own. Row locks of apply batches and the outbox's truncation were not among the five most frequent events of any
run, though the benchmark's applications avoid the backlog's rows. The high p99 on 32 cores is therefore one disk under three servers, two of which replay on
eight connections each. The applications then made 1,760 of their 3,000 edits/s.

## Where slow live edits wait

The oldest edit of each segment over one link, pinned on the quiet host, before any change. The live p50 and p99 were 64 and 166 ms.

| Stage, ms | Mean | Mean of the slowest 3% |
|---|---|---|
| From the edit until its segment is sealed: its commit, decoding and the wait for a round | 26 | 48 |
| The origin's log commit | 7 | 34 |
| The sender | 1 | 8 |
| The link, with 8 ms of delay | 12 | 26 |
| The receiver's inbox | 1 | 3 |
| The receiver's log, with the wait for a round | 18 | 25 |
| The apply scheduler | 2 | 5 |
| Apply | 11 | 26 |

**Wrong guess.** The review expected the inbox, the shared read connection and the window. Together they have a tenth of the tail. Every stage doubles instead, because
a depot's agent threads spend 6 to 20 times as long in the run queue as running, and a collection stops them for 4 to 11 ms, four to eight times a second. So the
inbox and the read connection were left as they are, and the log still has one queue.

With 34 origins and 15,000 edits/s, apply dominates: 48 ms in the scheduler and 88 in apply on average, and 224 and 243 for the slowest. All current channels shared one batch, and
a channel with a running batch cannot join the next. So live traffic had one connection against the backlog's four.

## Changes

| Change | Its gain |
|---|---|
| Live changes are divided among connections, from 200 rows each | Shared, 34 origins, 20,000 edits/s, no backlog: p50 / p99 from 143 / 1,594 to 102 / 346 ms. One run each; the changes below it up to the rounds were included, but need a backlog or a light load |
| A live batch starts before the scheduler reads a backlog, and short backlogs precede long ones in apply and on the link | Not measured. Among 40 long backlogs, a late channel got one turn in 41. `ApplySchedulerTest` and `BacklogTurnsTest` show the order |
| The log's cache evicts from its largest channel | Not measured. A backlog of 6 MB/s had emptied it three times a second |
| Rounds of 32 ms from 200 rows/s instead of 2,500 | Shared, 7 offices, 300 edits/s: the head office's agent and backends fell from 0.32 + 0.12 to 0.22 + 0.07 cores, with 0.08 and 0.06 in the JIT compiler. One run each |
| Fewer backlog connections while sample commits or live batches are slow | See the paired runs below |
| Live and late channels may exceed the send window by what waits in a slow peer | In the model of `SendWindowTest`, 1.6 MB/s fell behind for good at a peer that needs 200 ms, and now keeps up |

Rounds add up to 32 ms for each level of the tree to light traffic. Token handoffs would pay that several times, so an office that sees a token's control message keeps
the earlier rule for a second.

All changes together, pinned, in three alternating runs. The first run of each had a very busy host, and one of them passed its timeout of 150 s without figures.

| | Before | After |
|---|---|---|
| 3,000 edits/s, on the disk: catch-up of 800,000 changes, s | 32.1 / 15.2 / 24.3 | none / 16.8 / 16.5 |
| Live p99, ms | 250 / 166 / 188 | none / 179 / 171 |
| The worst office's commit p99, ms | 61 / 20 / 38 | none / 21 / 21 |
| 15,000 edits/s of 34 origins, on tmpfs: catch-up of 600,000 changes, s | 17.5 / 12.9 / 18.7 | 17.9 / 12.8 / 20.3 |
| Live p50, ms | 308 / 169 / 222 | 155 / 120 / 194 |
| Live p99, ms | 1,123 / 639 / 656 | 475 / 264 / 577 |
| Mean in the scheduler and apply, ms | 282 / 85 / 136 | 55 / 40 / 47 |

At 3,000 edits/s the difference is within the host's noise. At 15,000, the rest is mostly at the one office that makes all of those edits.

A later comparison, with the link encodings and the new cache on both sides, ran three clusters side by side on tmpfs, on a quiet host. One run passed its timeout of 85 s.

| | Before | After |
|---|---|---|
| Pinned, 10 Mbit/s, 3,000 edits/s: catch-up of 300,000 changes, s | 9.4 / 9.5 / 9.6 | 11.7 / 9.7 / 10.7 |
| Live p99, ms | 187 / 189 / 179 | 222 / 198 / 190 |
| `realistic` with 5% conflicts and 1,000 edits/s, on 8 cores for all: catch-up, s | none / 6.6 / 6.2 | 6.9 / 6.8 / 7.0 |
| Live p99, ms | none / 168 / 200 | 270 / 332 / 193 |
| Live p50 before the outage, ms | none / 31 / 30 | 46 / 46 / 46 |
| Pinned, no backlog, 34 origins, 25,000 to 44,000 edits/s: live p50, ms | 116 / 212 / 84 | 71 / 76 / 88 |
| Live p99, ms | 419 / 458 / 276 | 142 / 164 / 523 |
| Mean in the scheduler and apply, ms | 94 / 158 / 28 | 18 / 18 / 19 |

**The first two cases became worse.** The rounds explain 15 ms at 1,000 edits/s. On the thin link, a live segment waited 13 ms in the sender instead of 8. The likely cause
is that the priority of short backlogs and the window's allowance also favor the end of a real backlog. That was not isolated.

## The price of a connection

Paired runs with two receivers on 4 cores. Latencies are p50 / p90 / p99.

| Backlog connections of both | 1,000 rows/s for each | Live, ms | Commit, ms |
|---|---|---|---|
| 8, with 600 edits/s on the disk | 41 | 80 / 269 / 349 | 4.6 / 12.4 / 23.5 |
| 4 | 38 | 55 / 121 / 213 | 3.1 / 7.8 / 17.8 |
| 2 | 28 | 44 / 119 / 182 | 2.2 / 6.2 / 13.5 |
| 6, with 5,000 edits/s of 34 origins on tmpfs | 21 | 219 / 372 / 547 | 1.1 / 6.1 / 17.1 |
| 4 | 18 | 189 / 321 / 460 | 1.5 / 5.9 / 14.4 |
| 2 | 14 | 117 / 261 / 507 | 1.0 / 4.3 / 13.4 |

Connections beyond the free cores gain 7% and double the delay. Below one for each core, a quarter off the commits' tail costs a quarter of the catch-up. So `BacklogThrottle`
does not aim at a p99 of 20 ms. It acts from a p90 of 15 ms above the idle commit, which is a p99 of about 35 ms, and it keeps two connections. Its samples are
commits of its own, timed by the server, and only while the office has local writes.

## Rejected

| Option | Result |
|---|---|
| `wal_init_zero = off`. A first pinned run looked twice as good | Paired: commits took 3.9 / 9.6 / 18.6 ms against 3.7 / 9.1 / 18.0, at the same rate of rows. The host had become quiet |
| The JIT compiler's threads at nice 15 | Paired: live 52 / 129 / 276 ms against 55 / 121 / 213 |
| One log row for all live channels | Not built. With 34 origins, the log's insert had 8% of the agent's statement time, and the rows' `UPDATE` 55%. No Java method had over 1% of the office |
| Advancing `next_key()`'s counter early, without waiting for its lock | Other callers would keep drawing meanwhile, and a stalled holder could then set the counter back |

## What stands in the way

- **The edit rate.** A receiver on 4 cores kept up with all that one office of 4 cores could write: about 35,000 updates/s in transactions of 50 rows, on a table of
  110,000 rows on tmpfs. Its own limit was not reached. Single-row commits from about 300 connections reached 22,000/s on offices of 8 cores. There, half of the slow statements'
  samples waited for a relation lock. A smaller run's lock log showed `next_key()`, whose concurrent callers all queue for its lock every 100 ms.
- **Live p99.** One link takes 170 to 180 ms on a quiet host, so four links cannot take 200. The agent needs a larger share of the cores, which `live-delay.md` found to cost the applications.
- **Commit p99.** It is 21 ms on a quiet host, and the table above has the price of less.
- **A thin link's inbox.** One thread decodes a link's frames in order. With the encodings, live segments waited there for 4 ms on average when pinned, and for 35 ms on shared cores.
- **A large transaction on busy rows.** While 50,000 inserted rows were applied, other origins' updates of those rows met its locks and were retried, and the insert's channel stalled for 8 s. The harness
  made that order by mistake, but an office that lags behind its neighbors can meet it.
