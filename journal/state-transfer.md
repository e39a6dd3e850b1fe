# State transfer and large transactions

Goal: a depot that missed 80 million changes of 12 million rows has everything within 120 s, at 100 Mbit/s and a 20 ms
round trip, with 4 cores at each end. **It is missed: 291 s.** One backend is busy for 95% of that time.

All figures are single runs with PostgreSQL 15, 4 GB of `shared_buffers`, and each office pinned to 4 cores of a virtual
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
A large replayed transaction still spills.

## What did not help

| Attempt | Thousand rows/s in the steady state |
|---|---|
| The sender's heap order (kept), whose correlation with the key was 0.36 | 75 for the first 3 million rows, then 47 |
| Key order | 43 |
| Windows of 200,000 keys, each sorted by the secondary index's column | 46 |

The guess was that cache misses in the index descents dominate. `perf` agrees (`_bt_compare` 16%, the buffer table 9%), but
neither order gained anything, and the slowdown after the first few million rows is not explained. Huge pages were not tried.

## Choosing between replay and a state

Replay costs about 15 µs a change on 4 cores and blocks no writer. A state costs 23 µs a row, and blocked a local writer
for 287 s. So a state is chosen only if replay needs over two minutes and twice as long. The link's rate is unknown when
it opens, so replay starts, and the choice is repeated after 5 s. At 1 Mbit/s, 800,000 changes of 16,000 rows then took
15.5 s; replay would have sent about 24 MB, for over 3 minutes. The row count is read at that moment. It used to come
from the catalog cache, which only DDL refreshes.

The writers' wait is inherent in one transaction, and other lanes still wait for the merge.
