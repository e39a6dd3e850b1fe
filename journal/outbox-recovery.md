# Recovery from the outbox

The engine review left two wrong answers. `OutboxRecoveryIT` has a test for each, which fails on the earlier code.

## Order without the slot

Transactions were ordered by their last counter. That is not the commit order, and it even contradicted a row
dependency: an insert draws its counter, then waits for a delete of the same key, whose transaction writes again.

| Option | Result |
|---|---|
| A stamp from a deferred trigger | Reversed by `SET CONSTRAINTS`, `PREPARE TRANSACTION` and lock waits |
| Commit timestamps alone | A clock that steps back puts a change before its base |
| The writer's snapshot in each outbox row | Would narrow the limit for dumps, but is still not exact, and grows with concurrency. Not built |
| **Commit timestamps within runs of last-write order** | Chosen |

Each outbox row has `write_lsn`, read after the write's lock waits. Last-write order by that column respects row
dependencies without a clock. With a monotonic clock, no transaction commits before the `edited_at` of an earlier write,
or before its base. So either is proof of a step, and starts a new run. Only a run is sorted by commit timestamp.
The counter could not give that proof, because a writer can be preempted between `nextval` and reading the clock.

A restored dump has transaction IDs that may belong to another server. A timestamp counts only if the row's `xmin` has
the same one. So a dump falls back to last-write order, also when it is restored into the server that it came from.

Cost, from a PL/pgSQL loop of bare inserts on PostgreSQL 15, in five alternating runs on a busy machine:

| | Before | With `write_lsn` and `track_commit_timestamp` |
|---|---|---|
| One row, in µs | 2.4 to 3.6, median 3.0 | 3.9 to 4.1, median 4.0 |
| A transaction of one row without a WAL flush, in µs | 8.4 to 10.1, median 10.1 | 9.9 to 11.8, median 10.5 |

A row grows by 8 bytes. With 8 `pgbench` clients the noise hid the difference: 51,000 to 75,000 transactions/s before,
47,000 to 79,000 after. Ordering 765,000 one-row transactions took 15 s on PostgreSQL 18 with the default `work_mem`.

## Truncation under a dump

A dump is at risk from its snapshot until its lock on the outbox. It was recognized by `application_name`.

| Option | Result |
|---|---|
| Wait for every older `backend_xmin` | Any long report lets the outbox grow without bound. An open writer in any database makes every snapshot look old |
| The same, up to an age or size | Loses data in the case that matters: a dump that waits long for a lock |
| `DELETE` in place of `TRUNCATE` | Safe, but frees nothing under a long snapshot |
| **The transaction's locks** | Chosen |

`pg_dump` reads `pg_extension` before it locks any user table, and holds that lock to its end (checked on 15 and 18).
Such a snapshot stops truncation without a limit. Before that query, a dump is a snapshot without a lock on a user
table; this stops truncation until the outbox has 1 GiB. Any other snapshot is ignored. Short statements also pass
through the second state, so a transaction must appear in two samples.

The trade-off: an unrelated transaction that reads `pg_extension` and stays open is treated as a dump, which costs disk
space and no data. A dump from a standby, or from a snapshot whose exporter has read user tables, is not recognized.
`docs/runbooks.md` says how to take those safely. No test reaches the 1 GiB limit.
