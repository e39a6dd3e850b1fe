# Where the stamp lives, and what names a change

## Problem

Each row needs its counter, source, version, change ID and token. Apply compares them for every change, and the token
guard reads them in every protected write.

## Options

| Option | Apply on one connection, PostgreSQL 15, 2 million random rows | Other costs |
|---|---|---|
| Columns in the row | 49,000 / 56,000 / 61,000 rows/s | `SELECT *` shows 8 more columns; 48 bytes a row |
| A side table | 25,000 / 24,000 / 27,000 rows/s | A second index probe, tuple and WAL record for each change; the guard needs a second lock |

These figures come from plain SQL without an agent, measured before the engine was written. The columns won. They are
added with constant defaults, so enabling a table does not rewrite it, and all seeded rows share one change ID.

Only what is rare lives in side tables: tombstones, losers and missing bases. They are keyed by the binary image of
the key, so one set of tables and statements serves every replicated table. That works only if equal keys have equal
bytes, so integer keys are always encoded as `int8`, and key types without that property are refused.

## The change ID

An origin is 16 bits of office ID and 48 bits of a hash of the server's start time, the database's OID and the OID of
`rowship.local_state`. The trigger computes it without the agent and without writing anything.

- **A row that the first writer after a start inserts** was rejected: its transaction would block all other writers.
- **An ordered incarnation** (a generation number, or the start time itself) would let knowledge say "everything before
  this is closed" in constant space. It was rejected because a restored office would then create an incarnation below
  that bound, and its new edits would count as known. The price is about 15 bytes for each database start in the first
  message of a link.
- The order between an office's incarnations needs no predecessor field, because a lane belongs to the office and is
  first in, first out.

## The local counter of an applied row

Drawing it from the sequence that capture uses was the first plan. Each apply transaction would then leave a gap in
the office's own counters, and one long transaction would keep them all open: about 270,000 ranges an hour at 75
edits/s (computed, not measured). An applied row gets its segment's log position instead.
