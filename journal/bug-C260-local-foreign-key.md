# C260: a local foreign key fails while the default partition is emptied

Found by the tester of the cascade fix. It is open, and no fix was attempted.

**How it shows.** One migration adds a partition and changes the type of a local table's foreign key. An office that has a row
for the new partition stays blocked with `Key (item_id)=(1) is not present`, although it is. `conflict set-aside` fails likewise.

**Cause, by reading.** `TableCopy.runOnEmptiedDefaultPartitions` empties the whole default partition while the script runs, so
PostgreSQL validates the local table against an empty parent.

**Test.** `python3 -m known_issues C260`.
