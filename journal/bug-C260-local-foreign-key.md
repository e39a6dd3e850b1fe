# C260: a local foreign key fails while the default partition is emptied

Found by the tester of the cascade fix.

**How it shows.** One migration adds a partition and changes the type of a local table's foreign key. An office that has a row
for the new partition stays blocked with `Key (item_id)=(1) is not present`, although it is. `conflict set-aside` fails likewise.

**Cause.** `TableCopy.runOnEmptiedDefaultPartitions` empties the whole default partition while the script runs, so
PostgreSQL validates the local table against an empty parent.

**Fix.** If a statement fails for a local table's foreign key, `LocalForeignKeys` puts the held rows back, repeats the statement, and deletes
them again. A real orphan then fails with its own key. `conflict set-aside` and deferred constraints use the same code; no test covers them.

**Rejected.** Emptying the local table too: the script's conversions and writes would miss its rows.

**Test.** `MigrationReplayIT.validatesALocalForeignKeyWithTheRowsThatAreBeingMoved`.

**Cost.** While rows are held, one savepoint for each statement. Each such failure costs one more insert and delete of those rows; not measured.

**Open.** One statement that does both needs the rows absent and present: `python3 -m known_issues C260`. By reading, so does a script whose earlier
statement adds a constraint that the held rows violate.
