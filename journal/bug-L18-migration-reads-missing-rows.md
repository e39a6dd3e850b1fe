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
Tests: `MigrationReplayIT.refusesScript` and `keepsLocalRowsWhoseParentsAreBeingMoved`.
