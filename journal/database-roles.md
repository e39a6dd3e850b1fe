# The agent's role and the DDL guard

## Problem

Writing a row runs code of the table's owner: check constraints, index expressions, domain checks, casts and replica
triggers. The agent and the `SECURITY DEFINER` triggers first ran as a superuser, so any owner could become one.

## Options

None of the rejected ones was built.

| Option | Outcome |
|---|---|
| `SET ROLE owner` around apply | The owner's function can run `RESET ROLE` |
| A `SECURITY DEFINER` function of the owner | Blocks that, but code can still replace the session's prepared statements or leave a deferred trigger, which then run as the superuser. PostgreSQL's own restricted mode is not available from SQL |
| A separate login for apply only | Leaves tokens, conflict resolution, migrations and the triggers |
| The whole agent logs in as an ordinary role | Chosen. It covers code that does not exist yet. `GuardIT` runs a replica trigger that resets the role and records who it is |

Event triggers also fire for superusers, so their functions belong to a second role without privileges. Otherwise code
running as the agent could replace them. Each superuser-only setting needs a grant: `deadlock_timeout` was the first one
to be missed. An owner can still act as the agent, and so reach the other replicated tables.

## The guard

Listing forbidden commands misses indirect ones, such as `DROP TYPE ... CASCADE` and `ALTER SCHEMA ... RENAME`. So after a
DDL command the guard compares a description of each table with a stored one. The description has no OIDs and no
expression text, because a dump and restore changes both. A conversion with `USING` changes no definition, and needs the
`table_rewrite` event.

Adding a constraint at one office is allowed: a violating change waits there, visibly. Dropping one is refused, because
that office could then save a row that no other accepts.

## Key types

Canonical key images (`trim_scale`, `lower`) were rejected. The image is also the value that other offices store, so `1.50`
at the origin would be `1.5` elsewhere. Such types are refused, with the remedy.

## Found by trying clients and large inputs

pgbench (also partitioned), psql, node-postgres and Hibernate 7.4 with schema validation, identity keys and `@Version` ran
unchanged against a local cluster.

- After `ADD COLUMN`, a positional `INSERT` put the new value into `_counter`, where it was overwritten without an error.
  This was found by reading, not by a client. Such tables now get a check in the stamp trigger.
- Dropping a temporary table took 21 ms with four replicated tables, because the guard compared them all. Drops now use the
  `sql_drop` event, which says whether the object was temporary.
- After an insert of a million rows, deleting the tombstone placeholders ran for over four minutes and blocked a lane. The
  same statement, planned afresh, is a TID scan, so the likely cause is a sequential scan cached while the table was small.
