# Winning back the triggers' cost

## Problem

The fixes of 0.3.0 and 0.4.0 had added checks to each write ([figures](cost-of-fixes.md)). Nobody had counted them: a single insert had grown
from 437,000 to 741,000 instructions, and a bulk insert from 87,000 to 108,000 a row.

`experiments/trigger_instructions.py` gives the totals. A PL/pgSQL plugin that made callgrind dump at each statement gave the cost of each line. Two rules explain most of it:

- PL/pgSQL prepares an expression in each transaction that reaches it, with all of its branches, at about 2,300 instructions for each function or operator.
  The inlined SQL functions had 25 to 35 of them, most in branches that never ran.
- In a bulk statement, `nextval` replaced `lastval()`, so each row saved it in an exception block and restored it: 19,000 to 24,000 a row.

## Changes

Thousands of instructions on PostgreSQL 15. The changes touch different lines, so each gain is that of its lines, or of the only statement that it affects.

| Change | Gain |
|---|---|
| The window and the position in a block are `currval` of private sequences, not a setting that each draw must parse and verify. The draw branches between small expressions. With the key guard's nested `IF` | Update 562 to 521, bulk update 145 to 136 with the next row |
| A block advances with `setval`, which leaves `lastval()` alone. Within a statement, it needs no exception block | Bulk insert 108.5 to 102.4, with a quarter of the rows still in the window |
| A transaction's first insert searches the statement's text without caching the result, and filters before the test for a freed key | With the first row: insert 741 to 582, with `RETURNING` 1,020 to 855 |
| A delete's mark has shortcuts at depth 0, and the first draw proves that the transaction has written nothing | With the first row: delete 576 to 475, bulk delete 67.7 to 63.9 |
| A large insert of dense integer keys probes the tombstones once for their range | Bulk insert 102.4 to 95.4 |
| **Added:** the mask of unchanged columns, for column deltas | Measured first: update 496 to 562, bulk update 125 to 145 |

| | Insert | With `RETURNING`, unprepared | Update | Delete | Bulk insert | Bulk update | Bulk delete | Key update |
|---|---|---|---|---|---|---|---|---|
| Plain | 87 | 259 | 90 | 69 | 23 | 40 | 6 | 36 |
| 0.2.0 | 437 | 701 | 413 | 352 | 87 | 112 | 52 | 295 |
| Before | 741 | 1,020 | 496 | 576 | 108 | 125 | 68 | 533 |
| Now | 582 | 855 | 521 | 475 | 95 | 136 | 64 | 539 |

`rowship bench writes --transactions 2000 --rows 50000` on 32 idle cores, in three alternating runs. The virtual CPUs waited 3 to 25 s for their host in each, and the plain table's rates varied by 40%.

| | Before | Now |
|---|---|---|
| Single insert, percent of the plain rate | 70 / 60 / 63 | 56 / 67 / 48 |
| Single update | 65 / 51 / 62 | 82 / 68 / 90 |
| Single delete | 67 / 86 / 63 | 72 / 67 / 54 |
| Bulk insert, 1,000 rows/s | 37 / 40 / 35 | 60 / 40 / 49 |
| `COPY` | 26 / 34 / 32 | 43 / 46 / 41 |
| Bulk update | 23 / 33 / 27 | 40 / 39 / 32 |
| Bulk delete | 65 / 96 / 76 | 102 / 86 / 93 |

The single rows' shares show only noise, so **80% is not shown**. In a backend by itself, a row's CPU time in µs was, at best of five alternating runs and before the range probe:
insert 7.1 on 0.2.0, 9.6 before and 7.5 now; update 9.7, 10.8 and 10.7; delete 3.9, 4.6 and 5.3.

## Rejected

| Option | Why not |
|---|---|
| A flag with the statement's timestamp, in place of one that capture clears | `DISCARD SEQUENCES` between two writes of one `DO` block would fail. Clearing costs 5 |
| Reusing the sequence `block_offset` for `setval` | During an upgrade, a statement with the old code would take its next cache from the middle of a cycle, and repeat counters |
| The old image in the outbox, and the mask from the agent | It doubles the outbox's WAL, and `record_send` costs as much as the comparisons |
| One mask for a statement, from a sample of its rows | A wrong bit makes the sender repeat the row |
| The mask's join inside the query that appends | A hash join that spills loses the rows' order. With a sort after it, it would save about 7 of 136, by estimate |
| Pairing old and new rows by key and version, without `row_number()` | It would save about 15, but a change's base would then rest on that pair being unique in the statement |
| One mask for a statement from the stamp trigger, in a setting | By estimate 18 less for a row of a bulk update, and 19 more for a single one |

## What stands in the way

Of a single update's 521, the plain statement has 90, and the outbox insert 143, of which starting its executor is most. The counter has 75, reading the old row 40,
the two function calls with their `SET` clauses and transition tables about 60, and the rest is about 25 expressions of 1 to 9 each.
Only a trigger in C removes the start of an executor, and Rowship runs on a stock server.
