# The WAL sender in a catch-up

## Problem

The WAL sender uses 13 of a depot's 135 core-seconds while 2 million rows are applied, and sends none of them. The guess
was that a replication origin on the apply connections would remove most of that. It was wrong, and nothing was changed.

## Profile

PostgreSQL 15, at a depot of 4 cores among 40 offices. The WAL sender used 0.29 cores.

| Work | Share |
|---|---|
| One `recv` after each WAL record, which looks for the client's reply | 49% |
| Decoding, and sending the outbox rows | 20% |
| Reading records and checking their CRC | 17% |
| Keepalives, the clock and the rest | 14% |

Index records and page images pay the first and third rows too. An origin filter acts only inside the second.

## Options

`experiments/decoding_cost.sh` passes over the 516 MB of WAL of 300,000 changes through the SQL functions, which have no
`recv`. These are CPU seconds in three alternating runs.

| Option | PostgreSQL 15 | PostgreSQL 18 | Other cost |
|---|---|---|---|
| `pgoutput` | 0.37 / 0.39 / 0.39 | 0.35 / 0.34 / 0.35 | |
| `origin = none` | Not available | 0.27 / 0.26 / 0.27 | Drops every origin, so an application's edits under one would be lost |
| `test_decoding` with `only-local` | 0.32 / 0.31 / 0.31 | 0.27 / 0.29 / 0.27 | The same, and it prints all tables as text |
| `pg_replication_slot_advance` | 0.34 / 0.32 / 0.30 | 0.25 / 0.26 / 0.28 | Needs WAL without outbox rows, and a depot writes 90 a second |

Each saves a fifth of the half that is not `recv`: about 1% of a catch-up.

## The limit

Only not reading the WAL removes most of the cost. The agent would poll the outbox during a catch-up, and replace its slot
every few seconds to release WAL. That would gain under a tenth. The order within one poll, which a replica trigger can
observe, would then rest on commit timestamps instead of the WAL. That weakens a proof, so it was not built.
