# Chunks in the outbox

The WAL sender took 11 to 17 µs for each row of a bulk statement, against a goal of 3, because it decoded and sent one message for each.

## Decision

An outbox row holds one change in its columns and the following ones in the array `more_changes`, up to 8,000 bytes. So a row of
release 0.1.0 is a chunk of one. The view `rowship.outbox` expands the array, and recovery, gap closing and snapshots read it as before.
Erasure deletes or truncates whole rows. A change that is too large or has a null stamp starts a chunk, where the usual checks refuse it.

Thousands of instructions for an update, on PostgreSQL 15 and without a stamp trigger:

| Option | One row | Each row of 2,000 | Verdict |
|---|---|---|---|
| One outbox row for each change | 211 | 66.3 | Kept for statements of one row |
| One array for the statement | 287 | 64.6 | Unbounded memory |
| A `FOR` loop | 306 | 68.1 | It prefetches 50 rows, which can have 32 MiB each |
| A running sum of sizes, and `GROUP BY` | 334 | 69.1 | The sort spills to disk |
| **`FETCH` in one shared function** | 333 | 71.0 | Constant memory |

A chunk fits a page, because the WAL sender cannot stream a transaction while it assembles an out-of-line value. That was argued, not measured.
A `bytea` would have spared the upgrade its `ALTER TABLE`, but four SQL readers would have had to parse it.

## Result

`rowship bench writes`, three alternating runs. CPU microseconds of the WAL sender for a row:

| Statement | Release 0.1.0 | Chunks | A plain table in the same runs |
|---|---|---|---|
| Insert | 22.3, 12.8, 16.0 | 3.9, 4.3, 4.5 | 2.5, 2.2, 3.4 |
| `COPY` | 22.3, 17.1, 12.0 | 3.6, 3.8, 4.6 | 1.5, 1.5, 2.1 |
| Update | 11.1, 10.0, 13.5 | 5.0, 4.4, 6.6 | 3.2, 2.6, 3.9 |
| Delete | 16.9, 16.6, 21.1 | 3.7, 3.7, 4.6 | 0.8, 0.8, 1.2 |
| Insert with placeholders (partitioned, three indexes) | 12.4, 14.0, 18.2 | 7.4, 7.4, 10.4 | 3.0, 3.6, 4.2 |

**The goal is missed**, and the limit is the number of WAL records. The WAL sender reads every record, also those of indexes and of tables
that it does not publish, and polls its socket after each. That costs about 0.8 µs a record. In `perf`, 43% of its time is in the kernel, led by
`recv`, and 0.4% in `pgoutput`. An insert writes three records before any capture, a tombstone adds two and a placeholder three.
