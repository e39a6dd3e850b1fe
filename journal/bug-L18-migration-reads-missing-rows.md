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

**Open.** SQL whose text comes from another office's table is invisible to the tokens. If it writes no row, and an earlier statement has
locked its target, the counts miss it too. Taking each computed statement for a write would refuse the common loop over generated DDL.

**Tests.** `CodeAccessesTest`, `MigrationReplayIT.refusesScript` and `failsALocalWriteThatReadsRowsWhichAreBeingMoved`. The latter's branch
is now dynamic SQL, because the head office refuses its earlier text.

**Cost.** A branch that no office would reach is refused too. Such a statement from 0.2.0 stops an office that lacks rows, instead of
copying none. One catalog query for each relation in a statement; not measured.

## A reverted attempt for SQL that only one office has stored

**Built (89bd3d55).** An office that lacked rows counted a statement as a local write if it had dynamic SQL and read a local table, and the
transaction had read a row of a permanent local table. The statement failed if it had also scanned a replicated table.

**Why it was reverted.** The tester of this fix found a permanent stop. A migration filled a new local table, and created a partition for each
of its rows with `EXECUTE variable`. PostgreSQL's scan of the default partition counted as the read, so each office with a row for such a
partition failed forever. The head office had accepted the script, and the printed remedy was impossible, since the script inserts those local
rows itself. Such a script is more likely than SQL that only one office stores.

**Suggested correction**, not tried. Omit a table that the transaction has created, like a temporary one. For an existing table that the script
fills, let the head office refuse by the same rule, while the script can still be changed.

**Case.** `migration_branch_copies_no_rows`.

## Blocks that 0.3.0 has issued (closed)

0.4.0 ships no blocks, but an upgraded office still runs the old ones. It exempted each block that had changed the catalog, because the counts
could not tell a query from the scan of an index build or a new partition. It also missed a write of no rows under an earlier statement's lock.

The DDL recorder now notes the scan count at the start and the end of each DDL statement. A scan between two statements, or in `CREATE TABLE AS`,
is a query, whatever its text. If the script also holds a write lock on a local table, the office repeats the block with its rows put back. Before
a first copy, it fails and names the remedy. The scan of the default partition, which sank the reverted attempt, lies inside a DDL statement.

It errs towards needing the rows: a block that only checks them counts too, if an earlier statement wrote a local table. So does a scan by DDL
at an office where `rowship upgrade` has not installed the recorder. Test: `MigrationUpgradeIT`.
