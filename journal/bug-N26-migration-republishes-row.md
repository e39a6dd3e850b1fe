# N26: a migration publishes a violating row's insert again

**Found by** the tester of clients. An archive that subscribed only to inserts and updates stopped with a duplicate key.

**Cause.** `TableCopy` deletes and inserts the violating rows, and logical decoding sends both.

**Not fixed, and not tried.** A replication origin hides the writes only from subscribers with `origin = none`. Taking the table out of the publication needs its owner, and is impossible for `FOR ALL TABLES`.

**Test.** The expected failure `documented.py migration_republishes_row`.
