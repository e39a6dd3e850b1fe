# Catching up by a table exchange

A depot that was offline for days has missed a change of nearly every row. Release 0.1.0 merged such a snapshot in one transaction on
one backend: 253 s for 12 million rows on 4 cores, a local statement waited 198 s, and the table doubled. `state-transfer.md` shows that
no tuning of that transaction reaches 60 s. It also dismissed "a second table that is swapped in", which was wrong: if only the *files*
are exchanged, the OID stays, and old MVCC snapshots can be handled.

| 4 million rows, PostgreSQL alone, 100 edits/s | Seconds | Longest write, s |
|---|---|---|
| Load a shadow, index it, exchange the files (chosen) | 7 to 11 | 0.04 |
| One `UPDATE` | 74 to 93 | 89 |
| Four prepared transactions | 31 to 32 | 31 |

These three are from a feasibility probe. `TableExchange` lists the product's steps.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Must writers mirror their changes? | Yes, for the last seconds | Merging them under the lock: a transaction that queues for that lock already has an MVCC snapshot with a local commit and without its merge. Frozen tuples would show it later commits |
| Where is the mirror? | Temporary triggers of its own | A hook in the capture functions misses the applier's writes, so every channel would pause for all waits. Now they pause only for the lock |
| Is the mirror trusted? | No. It keeps the higher stamp, and the agent recomputes each written key in Java. A difference means another wait | An exact mirror needs the conflict rule in SQL, and misses what its MVCC snapshot cannot see |
| When are live rows read? | After the last chunk, by one anti-join | Probing each key while it arrives overlaps with the link, but holds a snapshot or triggers for as long as the slowest link takes |
| Conflict entries | The three tables are exchanged whole | Writing them in the last transaction pauses all channels for each conflict. Writing them early or late breaks the rule for a change that names one as its base |
| The version vector of a dump that spans the exchange | A one-row table that is exchanged too, and read at start | Refusing to exchange while a dump waits starves behind back-to-back dumps |
| Unique collisions | A failed index build removes the colliders, and the key merge evicts by the usual rule | Falling back in place: each first copy of a network with one evicted row would |
| A large transaction | The same exchange. Its bases are joined with the live rows, in place of a version vector | Turning it into a snapshot, which crosses links one after another |

## What went wrong

- **Anti-entropy delayed exchanges** by 4 to 7 s and failed their locks: it holds an MVCC snapshot while it waits for the lagging office,
  which is the one that exchanges. Background comparisons are now refused while shadows exist. The first guess was that the concurrent
  index build waited for the exchange transaction itself; that is prevented too, but was not the cause.
- **Dropping the mirror functions in the exchange transaction made a dump unrestorable.** `pg_dump` deparses with the current catalog. They
  are now replaced by no-ops, and dropped later by a transaction that rolls back if a dump has appeared.
- **The anti-join by page ranges hashed all keys four times**: 13 to 14 s for 12 million rows. One parallel hash join takes 5.5 to 6.3 s, and
  returning only tuple IDs with `work_mem = 4MB` 3.9 s (two hosts, one run each). Page ranges remain for a snapshot with under a quarter of the rows.
- More sort memory did not help the three index builds: 11 to 12 s with 512 MB, 10 to 11 with 192, 7 to 10 with 96 (kept), and 12 to 14 with
  16 MB and no parallel workers.
- The first reader check reported wrong reads that were right: a local edit had won half of a remote transfer's rows. Conflicts now
  use other rows than the invariant.

## Measurements

Separate virtual machines with 4 cores and 16 GiB, PostgreSQL 15, 4 GB of `shared_buffers`, 12 million rows with three indexes, 100 Mbit/s
and 20 ms. Their speeds differ by up to a factor of 2. Writing one backlog takes five minutes, so the releases were **not alternated on the
same hosts**: each ran on three pairs of hosts at the same time. `rowship bench --workload narrow --miss-all` or `verify` found
equal copies after each run that is not marked *.

| Seconds | Release 0.1.0 | Exchange | Longest local commit |
|---|---|---|---|
| Every row changed, and the depot itself makes 3,000 edits/s | 367 / 466 / 503, by replay | 140 / 146 / 162 | 0.36 before, 0.45 now |
| The same with 75 edits/s at the depot | | 62 / 75 | 0.20 |
| Six depots of one hub together, 3,000 edits/s from the head office | | 64 to 94, with the agents' start | 0.23. The hub's live p99 was 89 ms |
| 10 Mbit/s and 3,000 edits/s at the depot. The 445 MB alone take 356 | | 458 | 0.41 |
| The depot also brings 2 million rows, all in conflict (3,000 edits/s) | | 300, of which 167 for the conflicts | 0.38 |
| Those rows reach the head office. Without the snapshot and the conflicts: 52 | | 173 | |
| First copy on an unlimited link | 91 / 102 / 108 | 51 to 61 (six runs) | |
| First copy of a hub and its six depots | | 65 for all, by relaying | |
| 1% changed * | | 63, without the agent's start | |
| 15% changed | | 59. In place: 54 and 66 for the merge alone | |
| One transaction of 7 million rows, from its commit *. The sender chose a snapshot | | 83 | |

The goal of 60 s is missed. The phases of the 62 and 75 s runs:

| Link and load | Anti-join | Indexes | Finding contested keys | Waits and exchange |
|---|---|---|---|---|
| 37 / 37 | 9 / 13 | 11 / 18 | 3 / 6 | 0.3 / 0.4 |

The link (36 s) and the indexes are the roofline. The two scans of the live table are not, and the cores are mostly idle during the transfer,
so the choice to read live rows afterwards costs 12 to 19 s; the guess was 3 to 5. [The later tuning](table-exchange-tuning.md) made them one join. At 3,000
local edits/s, the applications take 40% of the CPU and every phase doubles.

The gains of the parallel sender, of sharing and of analyzing the shadows were not measured by themselves. The exchange of a large
transaction was not timed against native replication.

The table had 2,010 MiB afterwards and its indexes 433, against 2,090 and 646 after replay. A power loss during the load, the index build,
the exchange and just after it (400,000 rows) left whole transactions, every acknowledged local edit and a clean `amcheck`. A disk that filled during the
copy, and one that was too full from the start, both ended in place with equal copies.
