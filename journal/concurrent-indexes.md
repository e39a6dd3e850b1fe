# Concurrent indexes

**Problem.** A migration is one transaction, so its `CREATE INDEX` blocked the table's writers at every office. `CONCURRENTLY` failed with PostgreSQL's own
error, although the DDL guard recommended a migration for a unique index.

## When does an office build?

| Option | Why not |
|---|---|
| Before it runs the migration | The first design. The changes of each office that has run a migration wait for it, so replication would stop for the whole build |
| One migration announces the index, and a second activates it once all offices have built it | One offline depot would keep the constraint from the whole network |
| After the migration, at every office | A duplicate at the head office could no longer refuse the command, and its rows would be set aside |
| **The head office before, and the others after** | Chosen |

The migration then only adds a row to `rowship.index_build`. Like a deferred constraint, that row keeps `wait` from passing.

The stored script has a comment in place of the keyword, and no new field. So release 0.3.0 relays it whole and runs it as a plain index, and so does an office without rows.

The index has a temporary name until a short transaction renames it. The name tells the agent which leftovers are its own, and the DDL guard which index to ignore. That transaction runs a
migration's checks, so the guard's definition, the constraint names and the generated triggers follow as usual.

## Later migrations

If each waited for the builds, a deployment of several migrations would stop replication again. If none waited, `USING INDEX`, a foreign key or a rename would fail. PostgreSQL has no dependencies
for an index that does not exist yet, so `IndexBuildRules` compares the words of the two scripts. That waits needlessly if both name a column such as `id`.

A wait can be circular: the head office deleted the duplicates, the office gets that delete only by a snapshot, and the snapshot needs a migration that waits for the
index. The build then becomes a deferred constraint, which is created under a lock.

## Duplicates

The search for the rows that block a migration copies the table twice under `ACCESS EXCLUSIVE`, which would defeat the purpose. `IndexDuplicates` runs one window query instead. It takes the
expressions from the same index on an empty temporary copy of the table, so nothing parses them.

## Files with other statements

Refusing them was simpler, but Django emits them for a migration with `atomic = False`, and `ADD CONSTRAINT ... USING INDEX` needs them. PostgreSQL gives such a file no atomicity either, so it is split into migrations.

## Measurements

One run on two offices, with a table of two `bigint` columns and 10 million rows, on four shared cores of a host with a load of 250 to 330. A client at each
office updated a row every 20 ms. At that load a command takes 5 to 30 s to start, so only the ratios mean something.

| Unique index | `schema apply` | Longest write at the head office | At the depot | Longest delay of a change |
|---|---|---|---|---|
| Plain | 68 s | 35.1 s | 11.5 s | 47.3 s |
| Concurrent | 63 s | 1.5 s | 0.4 s | 4.6 s |

## What was wrong

- Anti-entropy reported the missing index, and the rows that only the other offices had evicted, as damage. An office now refuses a comparison until it has its unique indexes.
- The words alone missed the expiry of a partition above the indexed one, after which the build failed without end. The names of the table's ancestors now count too.
- A fault test that issued a migration every 3 s kept a snapshot merge from ever finishing, because each migration restarts it. That holds for any migration, so the test's number of them is limited.
