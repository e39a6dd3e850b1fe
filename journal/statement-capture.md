# Capture by statement

With row triggers, bulk statements took 5 to 44 times as long as on a plain table, because each row started up to three SQL statements.
Each insert also committed a placeholder, and its tombstone lookup made `SERIALIZABLE` inserts of different keys fail.

## Decision

A BEFORE ROW trigger stamps, and AFTER STATEMENT triggers append their transition tables to the outbox. The outbox stays, because it is
the only record of commit boundaries and intermediate edits that a backup has.

| Question | Choice | Rejected |
|---|---|---|
| Tombstones | A table for each table, keyed by the key image without its constant prefix | Typed key columns would have to follow migrations, and the conflict log could not find them by image |
| An update's base | Arrays of the old rows' IDs, read by position | Two more stamp columns were 7% faster in a probe, but an upgrade would break prepared `SELECT *` statements and `INSERT INTO archive SELECT *` |
| Locking an absent key | The agent inserts and deletes a filler row. Where a constraint could refuse it, or a trigger or publication would see it, inserts write placeholders | A table lock or hashed advisory locks let one open insert block unrelated keys |
| Switching between those two | An `IMMUTABLE` function of the table's `regclass`, which each cached plan evaluates once and DDL invalidates | An event trigger that generates the functions again |
| Nested statements | The agent sorts the transaction and completes each key's chain | Row triggers for tables with triggers still misorder multi-row statements, and miss volatile functions |
| Partitioned tables | The same SQL in a row trigger | A row that `MERGE` moves can be in no transition table |

A nested statement is captured before the one that contains it. Updates and deletes know their base, so only an insert's can be wrong.
Where capture finds a row beside a tombstone, or two tombstones, it keeps the later with a version above the earlier, and appends a
*link* to the outbox. `KeyChain` then gives that key's changes one chain that ends in the stored stamp. Release 0.1.0 refused these
statements. A small transaction is always sorted. A large one is sorted, on disk, only if one key's changes may be out of order.

## Instructions

Thousands a row on PostgreSQL 15 (`experiments/trigger_instructions.py`, with statements of 4,000 rows, of which a quarter draw single counters):

| Table | Insert | Update | Delete | Bulk insert | Bulk update | Bulk delete |
|---|---|---|---|---|---|---|
| Plain | 107 | 96 | 76 | 25 | 42 | 7 |
| Release 0.1.0 | 433 | 314 | 271 | 246 | 158 | 152 |
| First version | 476 | 512 | 328 | 76 | 105 | 45 |
| That, with `nextval` in the stamp (unsafe) | 400 | 443 | 321 | 73 | 100 | 45 |
| That, without the size check | 446 | 486 | 328 | 75 | 104 | 45 |
| That, without `row_number()` | 476 | 468 | 328 | 76 | 100 | 45 |
| That, without the check for unchanged values | 476 | 485 | 328 | 75 | 99 | 45 |
| That, without `SET` clauses | 452 | 495 | 307 | 75 | 105 | 45 |
| A statement for one updated row, the size check as a function, a lazy block draw | **448** | **454** | **328** | **79** | **109** | **45** |
| Partitioned, release 0.1.0 | 458 | 330 | 287 | 248 | 158 | 152 |
| Partitioned, before its delete lost a join | 593 | 441 | 348 | 347 | 221 | 345 |

**Single rows and partitioned tables cost more than before.** The guess that one set-based statement would beat the row trigger's was
wrong for single rows: starting its executor takes 110 to 160, and the counter window (`counter-gaps.md`) about 60.
Not tried: capturing a small transaction's updates in the BEFORE trigger, and several changes in one outbox row.

## With the agents running

`experiments/write_cost.py`, two offices on PostgreSQL 15, 50,000 rows a statement: medians and ranges of three runs, each in turn with a
plain table. **The machine was overloaded** (a load of 20 to 100 on 32 cores), and the releases ran one after the other, so these need
repeating on an idle one.

| Measure | Release 0.1.0 | Now | Goal |
|---|---|---|---|
| Bulk insert, times slower | 7.0 (6.7 to 9.2) | 2.7 (2.5 to 3.5) | 4 |
| `COPY` | 7.2 (4.7 to 8.3) | 2.2 (1.5 to 3.5) | 5 |
| Bulk update | 2.8 (2.3 to 3.0) | 1.6 (1.6 to 3.3) | 2.5 |
| Bulk delete | 14.7 (12.5 to 20.8) | 7.8 (6.8 to 8.5) | 8 |
| Bulk insert of deleted keys, which restamps each row | 7.8 (5.9 to 8.1) | 11.6 (6.0 to 12.5) | |
| Single inserts, percent of the plain rate | 57 (49 to 64) | 84 (64 to 110) | 80 |
| Single updates | 83 (68 to 85) | 58 (57 to 74) | 80, missed |
| Single deletes | 76 (73 to 88) | 61 (54 to 86) | 80, missed |
| WAL sender, µs a row: insert / update / delete | 21 / 9 / 20 | 10 / 12 / 12 | 3, missed |

The WAL sender takes 1 to 3.5 µs for a row of the plain table. A deleted `bigint` key takes 117 bytes, against 189 before. In a
table with placeholders, each insert also leaves about 95 dead bytes until the next vacuum.

## Traps

- `ctid = ANY (ARRAY[x])` was meant to force one fetch for each row, as it does for an index. PostgreSQL has no such scan, and
  a re-insert of 30,000 rows was canceled after 8 minutes. The restamp now goes by key.
- Decoding 150,000 subtransactions took 2 s once inserts had no placeholder, which hid the cause. With placeholders, 30,000 still took the
  WAL sender 14.2 s: it cannot stream within an upsert, so it evicts one subtransaction, and equal sizes repeat that for each.
  A marker row in one of 100 statements made it 0.4 s.
- Publication DDL switches a table to placeholders without waiting for its open inserts. An event trigger adds that lock.
