# N25: a local table's new foreign key defeated the handling of violating rows

**Found by** the tester of clients. After such a key, `DROP NOT NULL` had no effect at one office. After a new `UNIQUE`, the key blocked the migration there.

**Cause.** `AbsentRows` puts the copied rows back while it validates the key. That relaxed their checks for the rest of the script, and failed for duplicates.

**Fix.** It restores those checks when it takes the rows out again. If the rows collide, it adds the key as `NOT VALID`, which Rowship marks such a key anyway. The monitor reports the local orphans.

**Test.** `MigrationEvictionIT.dropsARelaxedNotNullAfterALocalForeignKey` and `addsALocalForeignKeyThatReferencesDuplicates`.

**Open, by reading.** Duplicates still block a partitioned local table's key before PostgreSQL 18, which has no `NOT VALID` there, a separate `VALIDATE CONSTRAINT`, and a local trigger that reads the rows.
