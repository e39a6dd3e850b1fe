# Schema changes

## Problem

A depot saves rows for days in a shape that the head office has already changed. Each of its changes must end up exactly
as if it had been in the table when the migration ran, or the copies differ.

## How migrations travel

The first plan was a replicated table of migrations in the head office's lane. It was dropped on paper: a segment, a
merged batch or a state transfer is one apply transaction, and can hold both a migration and changes that need it. That
transaction can never commit.

Running a migration early is safe, because earlier shapes can be converted. (That is wrong for one that adds a
constraint: see `operations-review.md`.) So migrations are a numbered list that
neighbors exchange by control message, in both directions, which also serves a restored or rebuilt head office. That left
`rowship wait` blind to them. The fix is `rowship.schema_version`: a replicated table that gets a new shape and one row
from each migration. The existing rule "an unknown shape blocks its lane" then makes `wait`, `status` and the first copy
wait too, with no code in any of them.

Shape IDs were a hash of the columns. Dropping a column and adding it again gives the same hash, and old values would land
in the new column. The hash now includes the migration's random ID. Table IDs do too, for remove and add.

## Where changes are converted

| Option | Outcome |
|---|---|
| A column mapping in each apply statement | Not built. Every statement on rows and losers would need it, with casts to types that may have been dropped |
| Convert the row image when a block is decoded | Chosen. Three call sites, and no work in a network without migrations |

The price is that widening is reimplemented in Java, so only a fixed list is accepted. Numeric values are padded to each
intermediate scale, because `numeric(6,1)` to `numeric(10,3)` to `numeric` leaves stored rows with three decimals.

Stored losers were first left in their shapes and converted when read. `verify` then reported two differing conflicts in
the rename test: one office had logged the loser before the migration and another after it. They are now converted by the
migration, so a database holds one shape for each table. The first run of the offline test also failed, on text columns:
their wire type is `text`, but an image holds them as `bytea`.

## What is checked, and how

The script is not parsed. The catalog is compared before and after, by column number and OID, at every office, and each
office must arrive at the head office's conversion steps.

- Writes to replicated tables: a refusing statement trigger would need a write lock on every table. Instead the migration
  looks for its own `RowExclusiveLock` in `pg_locks`, which also finds an `UPDATE` that matches no row at the head office.
- Constant defaults: PostgreSQL decides, by accepting the expression for a generated column of a temporary table. An event
  trigger records each new column's first default, since a later statement can change it.
- `USING`: the catalog does not show it. A regular expression on the script, together with a changed file node, does.
- A table rewrite is not MVCC-safe: a state transfer's older snapshot would see an empty table. Snapshots and migrations
  therefore exclude each other by a lock.

## Dropped columns

Logging a dropped value where an old change arrives misses net effects and state transfers. So the origin does it: a
migration carries the head office's knowledge, and each office first copies the values of its own rows outside that
knowledge into a replicated table.

## Not done

An office cannot join with a later schema than that of `init`. A migration that can never succeed at one office cannot be
skipped there; the office must be corrected or rebuilt.
