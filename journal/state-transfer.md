# State transfer and large transactions

Goal: a depot that missed 80 million changes of 12 million rows has everything within 120 s, at 100 Mbit/s and a 20 ms
round trip, with 4 cores at each end. **It is missed: 161 to 192 s**, of which one backend merges for 120 to 134 s.
The sections from [Heap-only merges](#heap-only-merges) on describe how it got there from 291 s.

The figures before that section are single runs with PostgreSQL 15, 4 GB of `shared_buffers`, and each office pinned to 4 cores of a virtual
machine with 32. Other work kept its load between 7 and 60, and the same statement varied by a factor of 2 or more. Old and
new were never timed alternately on an idle machine, so only large differences mean anything.

## Roofline

| Stage | For 12 million rows |
|---|---|
| Reading and encoding at the hub | 22 s, one backend and 1.7 cores of the agent |
| The link: 474 MB, 39 bytes a row | 38 s |
| The merge's backend | 277 core-seconds, 23 µs a row |
| The depot's agent, and its WAL sender | 41 and 46 core-seconds, on other cores |

Within one transaction, an old row version cannot be pruned, so almost no update is heap-only: the table doubles, and
each row gets two index entries. Index insertion is 53% of the backend's time and `heap_update` 11%. Receiving and
unnesting the arrays is about 10%.

On 1.5 million rows, under one load, in µs of CPU a row:

| Statement | Cost |
|---|---|
| A plain `UPDATE` of one column of a key range, in the replica role | 14 |
| All columns from a staging table, joined by `ctid` | 17 |
| The same, joined by key | 17.5 |
| With the replace condition and `RETURNING` | 18.5 |
| The merge | 21 |

So PostgreSQL alone needs two thirds of the merge's time. Staging the rows on other connections could save a fifth, and
was not built. The goal needs 10 µs a row, which the plain statement reached (7.6) only in one sample of three.

## Changes

| Change | Effect |
|---|---|
| Send parts while they are built, and merge while they arrive | The merge starts 2 to 4 s after the heal. It used to wait for the build and then the link, which take 60 s |
| Decode and bind the next chunk on other threads | The backend waits for the agent in 3 to 8% of the samples. Not measured alone |
| First copy: binary `COPY` instead of `INSERT` from arrays | 95 and 102 s became 82 and 83 s, at a load of 20 to 40. The old code took 96 s with an unlimited link, at a load of 4 to 20 |
| First copy: build the secondary index afterwards | The build takes 5 s. Not measured alone |
| Read plain columns with `COPY` instead of three nested records | The build stays ahead of the link. Not measured alone |
| The WAL sender streams during a large merge | The next local edit reaches the hub 0.1 s after a merge of 12 million rows. It was 3.5 s after 1.5 million, and a first copy spilled 3 GB |
| Rows that the receiver lacks are inserted without the slow path | Not measured |

`COPY` cannot use multi-row inserts, because the table has a `BEFORE` row trigger, even though it is disabled.

One transaction of 300,000 rows (`two_offices.py bulk`, PostgreSQL 18, both offices on the same 4 cores) took 7.5 / 8.1 /
7.4 s, against 10.1 / 7.1 / 4.7 s for native replication. That includes sealing at the origin after the commit.

## The WAL sender

PostgreSQL 15 cannot filter a transaction before it is buffered. Streaming discards the merge as it runs, but streamed
outbox rows would need a spool file and the handling of aborted subtransactions, where one missed message replicates a
rolled-back row. So the sealer never uses them: it reconnects without streaming, from the last commit. Each change of
mode decodes the slot's WAL again, which an old open transaction makes expensive. That is why streaming is not always on.
A large replayed transaction still spilled. `large-transactions.md` has since replaced this with permanent streaming.

## What did not help

| Attempt | Thousand rows/s in the steady state |
|---|---|
| The sender's heap order (kept), whose correlation with the key was 0.36 | 75 for the first 3 million rows, then 47 |
| Key order | 43 |
| Windows of 200,000 keys, each sorted by the secondary index's column | 46 |

The guess was that cache misses in the index descents dominate. `perf` agrees (`_bt_compare` 16%, the buffer table 9%), but
neither order gained anything, and the slowdown after the first few million rows was [explained later](#the-slowdown). Huge pages were not tried.

## Choosing between replay and a state

Replay costs about 15 µs a change on 4 cores and blocks no writer. A state costs 23 µs a row, and blocked a local writer
for 287 s. So a state is chosen only if replay needs over two minutes and twice as long. The link's rate is unknown when
it opens, so replay starts, and the choice is repeated after 5 s. At 1 Mbit/s, 800,000 changes of 16,000 rows then took
15.5 s; replay would have sent about 24 MB, for over 3 minutes. The row count is read at that moment. It used to come
from the catalog cache, which only DDL refreshes.

The writers' wait is inherent in one transaction, and other lanes still wait for the merge.

## Heap-only merges

The runs below share one backlog of `deep_backlog.py`, 80 million changes. Before each, the depot was restored from a file
copy. Each office had 4 cores of a 32-core machine whose load was between 5 and 60. The copies were equal after each run that is
not marked, and `verify` confirmed that for the second run of the final code.

| Code | Catch-up, s | Repack, s | Merge, s | Longest local write, s |
|---|---|---|---|---|
| Before | 314 / 330 | | 309 / 326 | 302 / 317 |
| Repack | 251 | 62 | 188 | 186 |
| And key order, and the repack assigns the indexed columns (copies not compared) | 157 | 40 | 116 | not recorded |
| The final code | 180 / 161 / 192 | 48 / 40 / 56 | 131 / 120 / 134 | 129 / 115 / 131 |

The order was old, new, new, old, new. There was no time for a third run of the old code.

### The slowdown

It is the sender's heap order. At the hub, 95% of the first 7.2 million rows follow a row with a nearby key, and none of the
others do: those are the rows that left their page at their first update. The old merge fell from 45,000 to 34,000 rows/s at that row.
After a repack, which makes the table as large as `shared_buffers`, it fell from 90,000 to 51,000, and the backend's page reads rose
from 0.07 to 0.65 a row. The earlier run, which slowed at 3 million rows, had another backlog and could not be examined.

The other guesses were wrong or small. The backend spent at most a fifth of its time in the kernel, which includes writing buffers,
extending the table and page faults. The old merge read almost no page in its slow part. A checkpoint raised the WAL from 0.4 to
2 kB a row in random order, but the rate did not follow it. In key order, the rate is constant.

### Roofline

The merge's statement on 4 million rows, with buffers and WAL scaled to a third, in µs a row, one run each:

| Pages | Key order | Random order |
|---|---|---|
| Full, so two index entries for each row | 18 | 25 |
| 45% full, so all heap-only | 8.2 | 17 |

So one backend needs 98 s with arrays as its input, and both the free space and the order are necessary. The real merge takes
9.6 to 11 µs a row, and no function has over 6% of its profile. The link takes 38 s.

### Repacking

An update that changes no value is invisible, so it needs no atomicity and can run on any number of connections. Moving 56% of
the rows to pages with a low `fillfactor` leaves room for each new version: 2.04 times the pages, against 1.9 without a repack. It takes 18 to 26 µs a moved row
on each of three connections, and the link and the sender's sort (20 s) run meanwhile. The WAL of a whole catch-up fell from 12.7 to 11.9 GB.

- It cannot overlap with the merge, whose transaction ID would prevent pruning of the moved rows' old versions.
- Setting the `fillfactor` inside each batch's transaction would need no recovery, but its lock admits one batch at a time.
- The first version assigned only `_counter`. The secondary index then tried a bottom-up deletion before each split, and
  `heap_index_delete_tuples` was 10% of the four cores. Assigning its column disables that: 62 s became 40 to 56 s, although the
  sender's sort also left the receiver more CPU in those runs.
- It is useless for inserts, deletes and updates of indexed columns, and for a few rows whose pages are unknown. The sender's
  statistics cannot tell these apart, so it sends sample rows, which the receiver compares with its own. Such states still take
  18 to 26 µs a row, so `CatchUpCosts` keeps 23.
- An old snapshot at the receiver prevents pruning, so only the moved half would be heap-only. That was not measured.
- Key order assumes that keys roughly follow the heap. With random keys, expect the table's last column.

### Staging

On 500,000 rows in half-empty pages, without receiving the arrays, in µs of the backend's CPU a row:

| Input | Three runs |
|---|---|
| Arrays, joined by key (kept) | 6.6 / 6.6 / 4.9 |
| Arrays with a `ctid` that another connection would look up | 6.1 / 5.0 / 5.6 |
| A staging table with the `ctid`, which other connections would fill | 5.5 / 3.6 / 3.8 |

A staging table could save about a third of the merge, which is what the goal still needs. It was not built. The merge's lock
would prevent `TRUNCATE` and its transaction would prevent pruning, so the table would grow by about 2 GB beside a heap that already fills the buffers.

## When the merge starts

The minute's delay on the hosts was **not reproduced in full**, and their logs are gone. The old rule waited until the average
since the first part reached 3 MB/s, so it depended on the sender's build rate and remembered a slow beginning.

| Old code, 20 ms round trip | First part | Merge starts |
|---|---|---|
| 4 cores each | 4 s | 5 s |
| 1 core and an empty page cache at the hub, 2 cores at the depot | 5 s | 9 s |
| The same, with four busy loops on the hub's core | 6 s | 19 s |

No merge stalled, and no sort preceded the first row. A sender that stays below 3 MB/s delayed the merge until the last part, although
the merge consumed only 1.2 to 1.7 MB/s. `EarlyMergeRule` now measures 2 s at a time, and also starts when the rest will arrive before it is
needed. Only its unit test covers slow senders. After a repack, 40 s of parts are usually there already.

## Bounding the writers' wait

No sound design was found. PostgreSQL locks a row from its update until the commit, so a bounded wait needs bounded transactions, and each must end
on a prefix of every origin's commits.

| Design | Why not |
|---|---|
| Commit the state in pieces, by key or by change ID | A row that transactions 1 and 9 wrote has only its last version. A reader sees the rest of transaction 1 without it |
| Several states, each from one prefix to the next | Sound, but the versions are only in the log. For 5 s, a step has 500,000 of the 12 million rows, so 98% of the changes are written. That is replay |
| Prepared transactions that commit together | A snapshot can fall between the commits, and no lock stops it from being taken |
| A second table that is swapped in | It blocks readers, old snapshots see the wrong rows, and views and foreign keys keep the old table |
| Hidden versions and a generation switch | It changes the user's unique indexes and every query's plan |
| A waiting writer cancels the merge | The merge never ends. A savepoint releases only the latest locks |

The repack is the part of the work that can be committed in pieces, since it changes no value.

## Skipping the covered segments

After a merge, the depot's next edit took 14 to 24 s to reach the hub in the first three runs that measured it. The hub's session thread was skipping the 80 million
covered changes in one loop (`Shipper.peekUnsent`) and received nothing meanwhile. The 0.1 s above is an edit that arrives before that loop starts.
Skipping now ends with the session's time slice. With 12 million changes of 800,000 rows, that edit took 0.1 s instead of
2.3 s (one run each, at the same time on separate cores). The full size was not repeated.
