# C101: `join --adopt` never ended in a network that had added a table

**Found by** the tester of operator tools.

| Symptom | Cause | Fix |
|---|---|---|
| The first copy failed on a duplicate key, or `table add --token` on a null holder | The replayed `table add` published the office's rows, and left them in the table | An office without its first copy sets them aside |
| The first migration failed on a relation that exists | The initial tables matched, so `join` chose the replay, although the database had the current schema | It starts from the current schema if that matches too, and a migration would create an existing relation |

**Rejected.** Always preferring the current schema: descriptions omit local tables, functions and plain indexes, so an office would skip
the migrations that create them. Trying the scripts: `join` is a superuser.

**Test.** `AddedTableRowsIT`.

**Limit.** `CreatedRelations` reads unquoted names of tables, indexes, views and sequences. For another existing object, `status` names the
failing migration, and it runs once that object is dropped. That stays open as C101, with the case `adoption_with_quoted_table`.

## Quoted names

`CreatedRelations` now reads tokens, so it finds quoted names, and also types, domains, collations and schemas. A history that creates only
functions, triggers or constraints, or only alters local tables, is still replayed. A function's name does not identify it, and skipping migrations that
the database lacks would be worse than a replay that fails and names the object.

## The operator declares what the objects do not show (closed)

`join --adopt` no longer falls back to the replay. If the tables match both versions, it needs evidence: a created object that exists means the
current schema, and one that is missing, with no later statement that could remove it, means the initial one. Otherwise it refuses before it changes
anything, and asks for `--schema-version`. Reading more kinds of statements would never cover a migration that only inserts local rows, which a
replay doubles without an error.

A `join` without `--adopt` accepts the option too, but still replays by default: the documented rebuild creates the initial schema, and the database
has no rows to keep. Test: `AddedTableRowsIT.adoptionAsksForASchemaVersionThatTheTablesDoNotShow`.
