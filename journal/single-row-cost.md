# What a single-row transaction costs

Single inserts, updates and deletes reached 73, 71 and 75% of a plain table's rate, but only 61% in turn. The goal is 80%, and **it is still missed**.

## The mix

It was as slow without any agent, which ruled out the first guess. `perf` showed `pg_strtok`, so something was planned again and again.
The stamp trigger has the application's search path and the delete trigger its own. Both called one function for the counter, and PL/pgSQL
discards an expression's plan when the path changes. Each now has its own copy (`capture/draw_counter.sql`).

Thousands of instructions (`experiments/trigger_instructions.py`, PostgreSQL 15):

| | Insert | Update | Delete | Each in turn |
|---|---|---|---|---|
| Plain | 87 | 90 | 69 | |
| Before | 477 | 454 | 386 | 845 |
| Now | 436 | 412 | 367 | 407 |
| With a `CHECK` | 536 | 435 | 353 | 451 |
| Partitioned | 581 | 458 | 438 | 492 |
| Protected | 782 | 507 | 461 | 589 |

A delete varies by 30, because it checks more in a session that wrote the table within the last second.

| Change | Its gain in a probe |
|---|---|
| An update reads its base first, instead of joining both transition tables | 23 |
| Unchanged rows are found by comparing whole rows. A trigger on the stamp columns discards assignments to them first | 24 |
| A single insert probes for its tombstone in a filter, without a second scan | 19 |
| The token guard of new keys has no join | 90 |
| Parsing the window's setting only after the first draw | 0, reverted |

## What remains

Each part was removed by itself from the generated functions.

| Part | Insert | Update | Delete |
|---|---|---|---|
| **All triggers** | **333** | **312** | **269** |
| Empty functions, with their transition tables and `SET` clauses | 53 | 61 | 45 |
| Of that, `SET search_path`, and `jit` with `plan_cache_mode`. `SECURITY DEFINER` costs 1 | 8, 5 | 8, 5 | 5, 5 |
| Of that, copying the triggers that do not fire | 5 | 7 | 5 |
| The stamp function's body | 126 | 114 | |
| The capture function's body | 155 | 137 | 224 |
| Of the bodies, the counter window beyond `nextval`: 21 for its setting, 23 for its checks | 68 | 69 | 69 |
| The row image, and its size check | 30, 14 | 31, 13 | |
| The tombstone probe, and deciding on a lookup | 26, 22 | | |
| Choosing the outbox table | 5 | 5 | 5 |
| Across all parts, checking `EXECUTE` on built-in functions | 36 | 30 | 25 |

Nothing is planned again, and the outbox has no index. A function or operator costs about 2.5 in each transaction, mostly to initialize it.

## The limit

`experiments/write_shares.py` on an idle machine, percent of the plain rate for inserts, updates and deletes, in two rounds before these changes:

| Running | Insert | Update | Delete | Each in turn |
|---|---|---|---|---|
| Both agents | 69, 68 | 75, 64 | 72, 74 | 61, 55 |
| The origin's agent | 71, 79 | 75, 76 | 73, 81 | 67, 64 |
| None | 73, 74 | 74, 77 | 70, 74 | 59, 64 |

So the origin's agent and WAL sender (60 µs a transaction, and 25 for a plain table's) do not lower the share. A second office on the same disk costs some points.
A plain transaction takes about 650 µs there, so 80% allows 160 µs. The triggers took about 200, or 0.55 µs for a thousand instructions.
Beside the second office, release 0.1.0's update reaches only 76% with 217. Empty functions, the stamp's assignments, `nextval` and one outbox insert
already cost about 170. So 80% needs a capture without the counter window and the other checks, or one in C.

`rowship bench writes --transactions 2000`, three alternating runs:

| Percent of the plain rate | Insert | Update | Delete | Each in turn |
|---|---|---|---|---|
| Release 0.1.0 | 66, 68, 70 | 77, 76, 75 | 75, 76, 78 | 69, 72, 67 |
| Now | 72, 69, 69 | 70, 74, 76 | 75, 76, 74 | 70, 69, 65 |
