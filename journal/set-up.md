# Setting up an existing database

## Problem

`init` named one obstacle for each run, its remedies left narrow foreign keys behind, and each office needed the schema file from the day of `init`.

## Obstacles

All checks are catalog queries that return a message and a fix. Trial runs with every table replicated:

| Schema | Tables | Obstacles | With a fix | After one script |
|---|---|---|---|---|
| Pagila, condensed: all keys and references, three views, `payment` partitioned | 15 | 35 | 35 | `init` succeeds |
| Roundcube 1.6 | 17 | 31 | 31 | `init` succeeds |
| Zabbix, from Debian 12 | 173 | 0 | | `init` succeeds |
| LedgerSMB 1.6 | 166 | 350 | 311 | It runs on PostgreSQL 15 and leaves 39, nearly all inheritance. On 18, widening an inherited column fails on its not-null constraint |

Wrong guesses: widening an inherited column at its parent missed LedgerSMB's children, which the same script had detached.
`nextval('name'::text)` records no dependency, so its sequence looked unused. Detaching an old Pagila's `payment` children would hide every
payment, so that fix is withheld. Dropping a cascade's action would make ordinary deletes fail, so a trigger replaces it.

## Options that were not built

| Question | Rejected | Chosen |
|---|---|---|
| An application's sequence | Interleaving changes the increment, which pooled allocators rely on. A 32-bit range leaves 4,095 offices 500,000 values each | A 64-bit range, marked by its bounds so that a dump carries it |
| A superuser's tables | Membership in the superuser is its password under another name. A refusal breaks the released guide | An owner role without a login |
| Default privileges | A list of expected grants goes stale with each new object | Suspend the defaults inside the transaction |
| The joining schema | A dump from `init` does not exist in upgraded networks, and lacks later views and grants | `pg_dump` now, with the table IDs and migration history. The stamp columns stay, since `SELECT *` views use them |

## A second trial, with other schemas

MediaWiki, Request Tracker, Icinga, Bacula and Tryton came from their Debian packages, and Pagila was a transcription of its keys,
sequences and partitions. Each went through a dry run, the script, `init` on PostgreSQL 15, `join` on 18, `verify` and `uninstall`.

| Fault | Cause | Remedy |
|---|---|---|
| A dry run blocked all tables, for 9 s at 58 tables and 96 s at 1,000 on a busy machine | It installed everything and rolled back | It only reads the rows |
| After `init`, `doctor` reported obstacles in Pagila and Tryton | `next_key()` had replaced the only link of a sequence without `OWNED BY`, which was then matched by name | The stored restore action is a link |
| Pagila could not insert a store | `manager_staff_id` has no foreign key | The script widens columns that are named after a key |
| Pagila's offices drew the same `payment_id` | The table has no primary key, so the column is not unique | Such a column's sequence gets a range |

LedgerSMB keeps 17 inheritance links, because it uses both the parents and the children. `NO INHERIT` would silently hide rows from
the parents' queries. Replicating the children in place was rejected: a write through the parent fires none of a child's statement
triggers, on which capture and the snapshot mirror rely. Tryton keeps one obstacle, a sequence that numbers a unique text column.
