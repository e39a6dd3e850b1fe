# Capture of partitioned tables

A row trigger captured them, at 3 to 4 times the instructions of an ordinary table, and 30% more than release 0.1.0 for inserts and updates.
Transition tables are unreliable only for a row that moves. `MERGE` reports it as a delete and an insert, and fires those triggers only if it
has such actions. After an `UPDATE` whose `BEFORE INSERT` trigger skips it, the old and new rows no longer pair by position.

## Decision

Every partition has the statement triggers. The partition key is part of the primary key, so each move is a key change. From a transaction's
first key change on, row triggers capture its writes to partitioned tables (`31_row_capture.sql`). The rows stamped before it are a prefix of
both transition tables, so they still pair.

| Question | Choice | Rejected |
|---|---|---|
| Whether the transaction has changed a key | `currval` of a private sequence, behind the session's statistics | An application can reset a setting |
| Whether a delete is part of a move | Not asked: all later deletes go to the row trigger | State for each trigger depth goes stale when a move fails |
| A delete that both triggers see | The first claims it in an unlogged table | Its tombstone can be gone or replaced by then |
| `WHEN` for inserts and updates | The stamp marks the row | The function costs 4 thousand instructions more a row. Its expression inline cost 50 more a statement and gained 1 a row |
| Filler rows instead of placeholders | No | DDL on one partition changes the answer without waiting for the writers of another |

Reading the old code also showed that it passed each partition as an argument, so a table with 100 partitions refused every write.

## Result

`rowship bench writes --workload partitions --rows 50000`, three alternating runs, as multiples of a plain partitioned table's time:

| | Insert | `COPY` | Update | Delete | Re-insert |
|---|---|---|---|---|---|
| Release 0.1.0 | 8.0, 7.8, 8.5 | 8.4, 7.2, 6.2 | 2.8, 3.2, 2.6 | 17.4, 18.1, 15.9 | 11.6, 8.8, 7.4 |
| Now | 4.1, 3.6, 2.7 | 3.5, 3.0, 2.2 | 2.7, 2.4, 1.6 | 7.2, 5.7, 6.3 | 4.0, 6.2, 7.1 |

**Key changes miss the bulk goal, and are slower than in release 0.1.0** (`statement-capture.md` has the times). Each costs 703 thousand
instructions, of which 557 are in the row triggers and 188 in starting their statements. A plain `UPDATE` could use the set-based code,
but a trigger cannot tell it from a `MERGE`. Matching `current_query()` was rejected, because a wrong answer would lose a row silently.
Not tried: a queue table that the row triggers fill and a statement trigger drains.
