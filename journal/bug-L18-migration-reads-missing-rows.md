# A migration copied no rows at an office that awaited a snapshot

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
