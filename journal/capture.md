# Capture

## Problem and design

Every committed edit must be shipped, in commit order and in whole transactions, with the change ID that it replaced.
That must survive a restored dump or base backup, neither of which contains a replication slot.

- Triggers stamp the row and append it to an **outbox**, which is in every backup.
- The sealer reads the outbox by **logical decoding**, which gives the exact commit order. Without a slot it reads the
  tables, ordered by commit timestamp (`outbox-recovery.md`).
- Three outbox tables are **truncated in rotation**, because an old snapshot would stop a vacuum.
- A **marker** row closes counter gaps: once it is decoded, each transaction that ended before it is sealed or dead.

## The outbox against decoding the tables

`experiments/decode_capture.py` keeps the stamp trigger, drops the outbox and publishes the table. The base is either
in two more columns or in the old row of `REPLICA IDENTITY FULL`. The prototype implements updates only. 200,000 rows,
8 clients, single-row updates, no agent, PostgreSQL 18, 32 cores. Rates are in thousands a second.

Beside two other benchmarks' setup; a time limit ended the third round:

| Variant | Synchronous commits | Asynchronous commits | WAL bytes a row | Decoded rows |
|---|---|---|---|---|
| Plain table | 9.0 / 8.8 / 10.1 | 34.7 / 34.7 / 36.5 | 331 / 324 / 322 | 144 / 158 / 207 |
| Outbox | 6.1 / 7.8 / 8.2 | 15.6 / 23.8 / 23.1 | 710 / 708 / 702 | 107 / 140 / 123 |
| Base in the row | 8.2 / 9.6 | 25.5 / 30.6 | 415 / 413 | 130 / 155 |
| `REPLICA IDENTITY FULL` | 8.3 / 10.0 | 24.4 / 32.8 | 520 / 519 | 98 / 121 |

On a machine shared with builds and test clusters:

| Variant | Synchronous commits | Asynchronous commits | WAL bytes a row | Decoded rows |
|---|---|---|---|---|
| Plain table | 4.1 / 5.2 / 3.8 | 39.2 / 32.2 / 34.9 | 330 / 324 / 322 | 162 / 165 / 181 |
| Outbox | 2.3 / 4.3 / 3.0 | 22.4 / 20.7 / 25.3 | 711 / 704 / 703 | 157 / 176 / 178 |
| Base in the row | 4.0 / 5.4 / 6.4 | 28.4 / 33.0 / 38.3 | 416 / 408 / 400 | 154 / 157 / 164 |
| `REPLICA IDENTITY FULL` | 5.6 / 3.1 / 7.1 | 30.8 / 31.3 / 38.3 | 521 / 519 / 517 | 119 / 123 / 139 |

Decoding the table is faster for writers: about 1.3 to 1.6 times the asynchronous rate, with 42% less WAL. The decode
rates are alike. **The outbox stays**, for reasons that were argued and not measured:

- Without it the slot is the only record of unsealed edits. A backup taken while the agent is behind, or a slot lost to
  `max_slot_wal_keep_size`, keeps the last row versions but loses the edits in between and their transactions.
- Deletes, re-inserts, the token guard and the check against forged stamps need an AFTER trigger anyway, so the
  prototype overstates the gain.
- Decoding omits unchanged TOAST values unless the identity is full, and a change must carry the whole row.
- The walsender would also have to filter out every row that the applier writes.

## Cost of the triggers

`experiments/trigger_cost.py`: backend CPU microseconds a row, median of 21 alternating rounds, PostgreSQL 18, on a
machine with a load average near 100. Each variant is one edit of the generated functions; the edits were not kept.

| Variant | Insert | Update | Delete | Bulk insert | Bulk update | Bulk delete |
|---|---|---|---|---|---|---|
| No trigger | 11.7 | 13.1 | 9.1 | 2.1 | 4.8 | 1.3 |
| Empty trigger functions | 11.1 | 13.0 | 6.8 | 3.2 | 6.2 | 1.8 |
| Unchanged | 56.5 | 34.6 | 41.2 | 26.7 | 14.3 | 26.5 |
| No `SET search_path` (unsafe) | 51.4 | 29.1 | 33.6 | 26.7 | 14.6 | 24.4 |
| Update path without the `base` record | 53.8 | 30.1 | 39.7 | 28.5 | 14.3 | 26.5 |
| One statement for both lookups of an insert | 54.5 | 32.9 | 37.6 | 28.6 | 15.5 | 28.2 |
| No tombstone lookup before an insert | 48.1 | 31.0 | 33.4 | 22.8 | 15.9 | 25.2 |
| No `convert_to` (incorrect) | 53.7 | 31.2 | 34.1 | 27.9 | 15.6 | 25.7 |
| Placeholder by `ON CONFLICT DO NOTHING` first | 52.6 | 30.9 | 33.4 | 27.9 | 14.7 | 23.9 |
| No outbox insert (incorrect) | 46.4 | 23.3 | 33.5 | 22.7 | 9.9 | 24.1 |

Edits that cannot affect updates moved that column by up to 3.7, and deletes by up to 7.8, so that is the noise. The
guess that plpgsql's variables and `SET` clauses dominate was wrong: no safe edit gained clearly more than the noise,
and none was adopted then; `write-cost.md` has exact counts. The outbox insert is about half of an update's overhead. Inserts and deletes also write the
tombstone table, which probably explains their higher cost.

## Quadratic inserts

The lookup of a tombstone was planned as a sequential scan when the table had been vacuumed while empty, and the
session cached that plan. Each insert adds a placeholder, so single-row inserts in one transaction were quadratic:
5.1 s for 10,000 and 78 s for 40,000, against 0.65 s and 2.5 s with `enable_seqscan = off`. `rowship.find_tombstone`
now has that setting, and the 40,000 inserts take 2.6 s. The figures in `docs/performance.md` are from before this change.

Inserts then also scanned `local_state`, which `write-cost.md` has removed. With the setting off for the whole session,
PostgreSQL 15 took over 80 s for 2,000 inserts, probably because the disabled scan's cost starts the JIT for each row.

## Failed measurements

Six alternating two-office runs at 4 million rows all reached a limit of 150 s during the setup: seeding and enabling
the table took about 60 s, and the first copy 30 to 60 s more. The published runs therefore ran side by side, and
should be repeated one at a time. They show no gain over `baseline`. On a busy machine an earlier single run gave these
ratios to native at 300,000 of 600,000 rows: update 1.8, indexed 4.5, skewed 3.4, wide 1.2, bulk 1.1, insert 2.0,
delete 2.6, and 91% of the plain write rate.
