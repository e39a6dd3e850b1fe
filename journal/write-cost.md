# The cost of an application's write

Single-row transactions reached 70 to 73% of a plain table's rate, against a goal of 85%. The triggers are now 11 to 20%
cheaper, and **the goal is not shown to be met**: no idle machine was available for this work.

## Instruction counts

Timings on a shared machine hid every small gain (`capture.md`), and the virtual machine has no hardware counters. So
`experiments/trigger_instructions.py` counts with callgrind in a single-user backend of PostgreSQL 18, which repeats
to within 2%. Thousands of instructions a row, for the table of `benchmarks/two_offices.py`:

| Table | Insert | Update | Delete | Bulk insert | Bulk update | Bulk delete |
|---|---|---|---|---|---|---|
| Plain | 89 | 103 | 70 | 22 | 42 | 6 |
| Empty trigger functions | 122 | 129 | 83 | 33 | 59 | 14 |
| Replicated, before | 469 | 311 | 301 | 251 | 142 | 201 |
| Shorter paths | 416 | 289 | 254 | 215 | 137 | 138 |
| Also `has_tombstone_entry`: **now** | 401 | 289 | 254 | 209 | 137 | 138 |
| With tokens, before | 625 | 329 | 380 | 330 | 144 | 252 |
| With tokens, now | 544 | 304 | 330 | 286 | 139 | 189 |

Of the 208 that an update had above the plain table, initializing plpgsql's expressions took 61, checking their steps
on first use 33 and the outbox insert 46. Each operator or function costs about 2 in each transaction, half of that for
its privilege check. An SQL statement is initialized for each row, which is why bulk statements gain so little.

"Shorter paths" were measured together:

- An update has its own branch, without `TG_OP`, the `base` record and `pg_current_xact_id()`.
- Tombstones and placeholders are first inserted with `ON CONFLICT DO NOTHING`. The upsert runs only if the key has an
  entry, so a delete within 5 s of the row's insert runs both and gains nothing.
- `capture_delete` is called in an assignment, and `IF` replaces `CASE` in the choice of the outbox.
- `rowship.has_rows()` is a constant that a trigger on `local_state` redefines. It replaces a scan of about 19.

Backend CPU microseconds on PostgreSQL 15, median of 31 alternating rounds at a load average of 30:

| Variant | Insert | Update | Delete | Delete of a new row |
|---|---|---|---|---|
| Plain | 20 | 25 | 16 | 16 |
| Before | 139 | 92 | 87 | 90 |
| Now | 126 | 86 | 73 | 88 |
| Now, without `SET search_path` | 116 | 76 | 66 | 87 |

With `enable_seqscan = off` in the session, an insert on PostgreSQL 15 fell from 15 ms to 0.6 ms, and with tokens from
55 ms to 0.7 ms. The second needed `jit = off` on `get_first_holder`.

## Not adopted

Each is one change against "shorter paths", in thousands of instructions.

| Change | Insert | Update | Delete | Why not |
|---|---|---|---|---|
| No `SET search_path` | -8 | -8 | -4 | One unqualified operator in generated SQL would run a user's code as the agent |
| Token columns of the outbox as narrow as the stamp's | -3 | -3 | +3 | No net gain |
| The lookup inline, and `enable_seqscan = off` on the trigger | -23 | +2 | 0 | Only 8 better than `has_tombstone_entry`, and it would cover the token functions |
| No index of placeholders | -11 | 0 | -6 | The agent would scan all tombstones every 5 s |
| No lookup before an insert | -59 | 0 | 0 | Each re-insert would be restamped, and `RETURNING` would show a wrong version |

These were argued and not built:

- **No placeholder.** The applier can write a tombstone for a key whose local insert is uncommitted. Only an index entry
  lets each side see the other; advisory locks for each key would overflow the lock table in a batch.
- **A constant outbox index** needs DDL at each rotation, which would fire users' event triggers every 5 s.
- **Transition tables** would spare bulk statements the outbox statement's start, 25 of 45 for each row. But an update's
  old and new rows cannot be paired after a key change, and capture would follow the users' AFTER triggers.

## The sealer

At about 3,000 transactions/s on a busy machine, each costs 80 µs in the WAL sender, 35 µs in the sealer thread and 30 to
40 µs in the log writer's threads, together more than the triggers. The WAL sender spends 43% in `send`, once for each
message, and 13% in context switches. So a narrower outbox row cannot gain much, and the sealer's own Java code is a
quarter of its time. A write to a table that is not replicated also costs 35 and 17 µs, for the wake-up and a keepalive.

`experiments/BatchingSocketFactory.java` limits the sealer to 500 waits a second. Its context switches fell from 1,200
to 680 a second. Microseconds a row, in three alternating runs:

| Variant | WAL sender, single rows | Sealer, single rows | WAL sender, bulk | Sealer, bulk |
|---|---|---|---|---|
| Unchanged | 84 / 81 / 79 | 37 / 36 / 35 | 13 / 12 / 15 | 5.1 / 4.2 / 5.6 |
| Batched reads | 72 / 74 / 75 | 32 / 30 / 33 | 15 / 14 / 10 | 4.0 / 3.4 / 3.0 |

That saves 12 µs outside the application's path, for up to 2 ms more delay, and the transaction rate showed no gain.
It was reverted.

## The agents' share

`benchmarks/two_offices.py writes` now also pauses the depot's agent, and then both. The plain table is on the same
server, so it too pays for waking Rowship's WAL sender. Thousand transactions/s of 8 clients on 400,000 rows,
PostgreSQL 18, with both offices and the clients on 5 cores of a machine with a load average of 30.

On a disk shared with other tests, with "shorter paths" and the batched reads:

| Variant | Update | Insert | Delete |
|---|---|---|---|
| Plain | 6.4 / 3.2 / 10.6 | 3.2 / 4.1 / 4.0 | 3.9 / 4.7 / 2.4 |
| Triggers only | 3.4 / 3.6 / 5.8 | 3.0 / 2.7 / 2.6 | 3.2 / 4.9 / 2.5 |
| With the origin's agent | 3.2 / 3.4 / 3.7 | 2.5 / 2.2 / 2.8 | 2.8 / 3.1 / 2.8 |
| With both agents | 2.0 / 2.4 / 3.1 | 1.9 / 2.0 / 2.1 | 2.2 / 2.7 / 3.0 |

In memory, where `commit_delay = 800` and `commit_siblings = 0` stand for a disk of each office's own:

| Variant | Update | Insert | Delete |
|---|---|---|---|
| Plain | 6.5 / 7.1 / 7.0 | 6.1 / 7.2 / 6.3 | 6.6 / 6.4 / 6.4 |
| Triggers only | 6.1 / 9.0 / 8.5 | 4.9 / 5.7 / 4.5 | 5.7 / 6.7 / 5.7 |
| With the origin's agent | 5.5 / 7.5 / 10.4 | 4.4 / 5.2 / 4.5 | 4.8 / 5.6 / 4.5 |
| With both agents | 4.1 / 5.8 / 6.8 | 3.5 / 4.2 / 4.1 | 4.3 / 5.3 / 5.4 |

Replicated updates cannot be faster than plain ones, so the noise is at least 30% and no ratio to the plain table is
reliable. One effect is in all six rounds: the second office costs updates 17 to 37% and inserts 7 to 23%, even without
a shared disk. A real network does not put that load on the origin's host.

## Constraints of restamped rows

Reading the insert path showed an older fault. A restamp replaces the row version for which PostgreSQL has queued its
checks, and the replica role queues no new ones. One statement that deleted and inserted a key could store a row
without its parent, and in 16 of 301 tries a duplicate in a `DEFERRABLE` unique column: each time, presumably, the
restamp left the page. `restamp.md` describes the fix.

## A repetition

On commit cba04c1, with the same triggers and both offices running, the shares were 90 / 79 / 73% for updates, 89 / 80 / 63% for
inserts and 86 / 122 / 81% for deletes. The plain table's deletes varied by half, so these show no change.
