# Verifying copies under live traffic

## Problem

A whole-table hash (`cluster/TableDigests`) says nothing under traffic and cannot name a row. Plain bucket hashes do
not help: at 3,000 edits/s a few hundred rows differ between any two snapshots, and each dirties a bucket, so every run
would scan again and list the rows of hundreds of buckets.

## Options

| Option | Result |
|---|---|
| Compare, wait, and compare the differing rows again | Not built. A hot row never agrees, and the result depends on timing |
| Hash only the changes that all snapshots know | Wrong by itself: an office that has a row's new version omits the row, and one that has the old version hashes it |
| The same, and each office names the keys whose change is not known everywhere; all subtract those keys by index lookups | Chosen. One scan for equal copies, whatever the traffic |

The subtracted keys are still compared, pairwise, by `core/verify/RowCopy`.

## What the design had to add

- Treating every unknown change as in transit would pass an office whose lane is blocked forever. So the snapshots are
  opened again until each holds what any held at the start, and an office that does not get there fails the run.
- A row whose change ID its own office does not know was written behind the triggers, and is never in transit.
- A key with a missing base is in transit even if its heads are known everywhere.
- `hash_record_extended` is linear in its columns, so two rows of one bucket could exchange a value without changing the
  sum. The hash is mixed again as the seed of `hashint4extended`. Hashing the typed columns instead of their wire images
  would be faster, but makes `1.0` equal to `1.00`.
- A JDBC fetch size disables parallel plans, so the scan uses a plain statement.
- Retention deletes resolved losers at different times at each office, which would have been a false alarm. They are
  left out once the resolution is known everywhere. This was found by reading the retention code, not by a failure.
- A replaced row has the same change ID as the right one, so its log entry gets a new ID. The row is updated and not
  deleted and inserted, because an application that waits for its lock would then update no row.

`TableDigests` stays: tests and the benchmark use it as an oracle that shares no code with the engine.

## Figures

Three offices with 12 million six-column rows each, PostgreSQL 15, all on one 32-core machine that other work kept at a
load average of 60 to 90. They are upper bounds; an idle machine and 40 offices were not measured.

| Run | Seconds |
|---|---|
| Equal copies | 25, 26 |
| Three rows changed at one office, all named | 23 |
| The same with `--repair`, including the second comparison | 28 |

## The speed of release 0.1.0

On one 32-core machine that was also running other work (load average about 60), with PostgreSQL 15 and three offices
of 12 million six-column rows each, two runs of `rowship verify` on equal copies took 25 s and 26 s. Offices scan at the
same time, each with up to 8 parallel workers where its server allows them.
