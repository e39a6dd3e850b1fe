# L18: a migration copied no rows at an office that awaited a snapshot

**Found by** the tester who followed earlier leads: `CREATE TABLE AS` stored 0 rows, and a materialized view counted 0.

**Cause.** The script runs on empty tables before the first copy, and on emptied ones while its constraints are deferred.

**Fix.** The head office runs the script statement by statement, and refuses one that both scans a replicated table and writes a
local one, by the transaction's statistics. Materialized views stay allowed: an office refreshes them after it has put its rows
back, or leaves them unpopulated before its first copy, as `join` does.

**Rejected.** Locks cannot tell a copy from a new foreign key beside an insert into a history table, which Liquibase generates.
Emptying a table only at the failing statement leaves later reads wrong.

**Tests.** `MigrationReplayIT.refusesScript`, `FirstCopyMigrationIT`, `ScriptTextTest`.

**Cost.** Such a statement must run as ordinary SQL. One that 0.2.0 issued still runs as before. The check needs `track_counts`,
which autovacuum needs too.

## Deletes, and statements that match no row at the head office

The tester of operations lost local rows to `DELETE ... WHERE id NOT IN (SELECT ...)`. The check omitted deletes, and its counts
depended on the head office's rows. It now also reads the statement's plan, counts new write locks, and treats the script's new
partitions and the materialized views that it filled as replicated rows. A branch that the head office does not reach stays invisible there. So an office that
lacks rows fails a statement that scans them and updates or deletes local rows, also one that 0.2.0 issued; its owner must move
those rows aside. Such a hidden insert still runs, as does a write to a table that the script created: neither destroys
a row, and failing them would leave no remedy.
Tests: `MigrationReplayIT.refusesScript` and `failsALocalWriteThatReadsRowsWhichAreBeingMoved`.

## Branches that the head office does not reach

**Fix.** `StatementAccesses` reads the tokens of the statement, of the literals that it executes, and of the functions, views and triggers
that it can reach. The head office refuses it if any branch reads replicated rows and any writes a local table. An office that lacks rows
applies the same rule to a statement that has scanned them, so an insert now fails there too. The earlier argument that this leaves no remedy
was wrong: the office keeps shipping its changes, and can be rebuilt.

**Not built.** Putting the moved rows back after each statement would not help before a first copy, nor inside one `DO` block.

**Tests.** `CodeAccessesTest`, `MigrationReplayIT.refusesScript` and `failsALocalWriteThatReadsRowsWhichAreBeingMoved`. The latter's branch
is now dynamic SQL, because the head office refuses its earlier text.

**Cost.** A branch that no office would reach is refused too. Such a statement from 0.2.0 stops an office that lacks rows, instead of
copying none. One catalog query for each relation in a statement; not measured.

## SQL that only one office has stored

SQL whose text comes from an office's own table is invisible to the tokens. The counts missed it too if it wrote no row, and either created its
target or found it locked by an earlier statement.

**Fix.** An office that lacks rows counts a statement as a local write if it has dynamic SQL and reads a local table, and the transaction has read
a row of a permanent local table. As before, the statement fails only if it has also scanned a replicated table.

**Rejected.** Taking each computed statement for a write would stop the common loops over DDL from the catalog or a temporary table.

**Tests.** `MigrationReplayIT.failsStoredSqlThatReadsRowsWhichAreBeingMoved`, and `runsGeneratedDdlWhileRowsAreBeingMoved` for those loops.

**Cost.** Stored SQL that only indexes or validates a replicated table fails at such an office too, until its rows are moved aside.
