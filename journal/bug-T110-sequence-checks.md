# T110: a migration's sequence checks locked or examined other tables

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| A CI run | A migration waited for a lock on a table that it did not name | `pg_get_expr` locks its relation. One query passed each table with a `nextval` default, and another did so for all tables once the catalog had statistics | `format_nextval_default` passes no relation |
| The tester of clients | With 500 tables and as many unowned sequences, `CREATE SEQUENCE` kept the locks for 20 s | Each sequence was matched with each key, and those with a range were dropped afterwards | They are dropped first |

**Test.** `DdlGuardIT.migrationDoesNotLockOtherTables`. The second fix changes no result, which `SequenceRangeIT` checks.

**Cost.** None.
