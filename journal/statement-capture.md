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
| Partitioned tables | The same SQL in a row trigger, later replaced (`partition-capture.md`) | A row that `MERGE` moves can be in no transition table |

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

## Other kinds of table

The same script, now with statements of 4,000 rows on empty tables. "Before" is the table's bold row. "Now" includes the checks of the
counter window (`counter-gaps.md`). Deletes are dearer here for release 0.1.0 than above; the cause was not examined.

| Table | Insert | Update | Delete | Bulk insert | Bulk update | Bulk delete | Bulk re-insert |
|---|---|---|---|---|---|---|---|
| Plain | 87 | 90 | 69 | 22 | 39 | 6 | 31 |
| Ordinary, release 0.1.0 | 428 | 307 | 360 | 242 | 158 | 257 | 403 |
| Before | 446 | 452 | 324 | 78 | 108 | 44 | 313 |
| Now | 477 | 455 | 386 | 82 | 111 | 47 | 271 |
| With a `CHECK`, release 0.1.0 | 451 | 330 | 360 | 242 | 158 | 257 | 403 |
| Before | 590 | 474 | 328 | 111 | 109 | 47 | 314 |
| Now | 541 | 478 | 390 | 115 | 111 | 50 | 270 |
| With a second unique index, now | 527 | 458 | 380 | 122 | 128 | 50 | 287 |
| With a domain, now | 518 | 454 | 390 | 114 | 111 | 50 | 270 |
| Partitioned, release 0.1.0 | 452 | 323 | 376 | 245 | 158 | 257 | 406 |
| Before | 590 | 439 | 347 | 351 | 226 | 300 | Stopped after minutes |
| Now | 594 | 437 | 399 | 323 | 207 | 169 | 362 |

| Change | Effect |
|---|---|
| Two plain statements for a row trigger's delete, not a `WITH` query | Partitioned bulk delete 300 to 166 |
| Generic plans. The placeholder's delete was planned again at each call | A placeholder costs 46 less, a bulk re-insert 23 |
| Partitioned tables always look up the tombstone. All rows are stamped before the first is captured, so no hint comes in time, and each restamp reset the session's plans (2 ms a row) | Re-inserts end; other inserts cost 57 more |
| One row in 127 looks up its tombstone, and a hit starts a run of lookups. The restamp reads only the keys that need it | Bulk re-insert 313 to 291 |
| Parameters for each field instead of `NEW.*` | 7 to 10 less |
| The single-row test inside the join, and no marker for updates | Single update 19 less |

A single update spends 149 in the stamp trigger, 78 of it on the counter, and 175 in capture, 133 of it in one statement. Nearly all of that
initializes expressions, which PostgreSQL repeats in each transaction, so trimming cannot reach release 0.1.0. Capturing in the BEFORE trigger
was rejected: `write_lsn` would precede the wait for a unique index, and outbox recovery orders by it.

## With the agents running

`rowship bench writes --executable` ran both releases in turn on an idle machine, as `docs/performance.md` describes. Each run:

| Measure | Release 0.1.0 | Now |
|---|---|---|
| Single insert, percent of the plain rate | 72, 74, 75 | 70, 74, 73 |
| Single update | 78, 77, 78 | 71, 72, 71 |
| Single delete | 75, 73, 82 | 72, 76, 75 |
| Each in turn | 72, 75, 72 | 63, 58, 61 |
| Bulk insert, times as long | 13.0, 10.9, 10.8 | 3.2, 2.3, 3.1 |
| `COPY` | 8.8, 7.8, 8.7 | 3.4, 3.3, 4.5 |
| Bulk update | 3.1, 3.2, 3.1 | 2.1, 2.4, 2.3 |
| Bulk delete | 26.5, 16.9, 15.1 | 4.4, 5.0, 5.3 |
| Bulk re-insert | 12.6, 11.3, 10.3 | 8.8, 6.8, 10.6 |

`single-row-cost.md` explains the mixed case. The runs were to continue with a unique index and partitions, but their timeout ended
them first. An earlier measurement on an overloaded machine had suggested that bulk re-inserts had become slower than in release 0.1.0; by instructions they had not.
There, the WAL sender took 10 to 12 µs a row, against 9 to 21 in release 0.1.0 and a goal of 3.

The WAL sender takes 1 to 3.5 µs for a row of the plain table. A deleted `bigint` key takes 117 bytes, against 189 before. In a
table with placeholders, each insert also leaves about 95 dead bytes until the next vacuum.

## After chunks

`experiments/bulk_write_cost.py` with 50,000 rows and one office, on a virtual machine with 8 shared cores. Each statement covers its whole table, which
makes the plain delete much cheaper than in `rowship bench writes`. These are medians of three rounds, as multiples of the plain table's time. The releases ran one
after the other, and equal code differs by a third between rows.

| Table | Insert | Update | Delete | Re-insert | Key update |
|---|---|---|---|---|---|
| Ordinary, release 0.1.0 | 10.3 | 4.5 | 32.2 | 13.6 | 10.6 |
| Ordinary | 3.5 | 2.7 | 12.1 | 6.5 | 6.4 |
| Partitioned, release 0.1.0 | 9.5 | 3.6 | 24.1 | 10.3 | 11.1 |
| Partitioned | 4.9 | 2.8 | 11.3 | 7.6 | **17.5** |
| With a `CHECK` | 5.4 | 2.6 | 9.4 | 5.6 | 6.8 |
| With a second unique index | 3.7 | 2.8 | 13.2 | 5.3 | 4.8 |
| With a domain | 5.2 | 2.5 | 11.1 | 6.0 | 7.6 |
| With a foreign key | 2.5 | 3.1 | 9.6 | 3.7 | 8.0 |
| Text key | 3.6 | 2.7 | 5.1 | 6.3 | 6.5 |
| UUID key | 3.3 | 2.1 | 5.3 | 4.6 | 4.6 |
| Composite key | 4.3 | 2.9 | 9.1 | 6.0 | 6.1 |
| Protected | 4.4 | 2.5 | 8.4 | 6.7 | 6.0 |

So in this setting **most kinds miss the goals for updates, deletes and re-inserts, and most with placeholders that for inserts.** In thousands of instructions a row:

| Statement | Plain | Replicated | What bounds it |
|---|---|---|---|
| Insert | 23 | 84, or 99 with placeholders | A placeholder is a heap insert, an index insert and a delete. It cost 34 as an upsert, and costs 15 as a plain insert in a subtransaction |
| Update | 40 | 109 | 31 in the `BEFORE` trigger, which only C could shorten much, and 33 for the image and its chunk |
| Delete | 6 | 48 | The tombstone alone takes 15, the counter and the two tuplestores about 10, and the chunk 14 |
| Re-insert | 32 | 216 | The lookup starts a statement for each row (60), and capture locks, joins and deletes the tombstones. Locking without an upsert saved 28 |

The token guard now checks suspension once for a statement, and first tokens once for each home office, so protected rows cost 2 to 4 more than others with placeholders.

## Traps

- A restamp checks the row's foreign keys again, also unchanged ones. So an orphan could not take a deleted key, and key changes now always look up
  their tombstone. That does not help a key that the same statement has freed: such a row is still refused with 23503 if its parent is missing,
  or if an outer statement's cascade has not reached it yet. `RandomStatementIT` reaches that with seeds 203 and 205 and 600 transactions.
- `ctid = ANY (ARRAY[x])` was meant to force one fetch for each row, as it does for an index. PostgreSQL has no such scan, and
  a re-insert of 30,000 rows was canceled after 8 minutes. The restamp now goes by key.
- Decoding 150,000 subtransactions took 2 s once inserts had no placeholder, which hid the cause. With placeholders, 30,000 still took the
  WAL sender 14.2 s: it cannot stream within an upsert, so it evicts one subtransaction, and equal sizes repeat that for each.
  A marker row in one of 100 statements made it 0.4 s.
- Publication DDL switches a table to placeholders without waiting for its open inserts. An event trigger adds that lock.
