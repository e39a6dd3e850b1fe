# H4: late edits behind an unshipped migration

**Found by** the fault test (L344), and confirmed by two testers. [promotion.md](promotion.md#edits-behind-an-unshipped-migration) has the first fix, which
keeps the edits of an unknown schema version in `rowship.discarded_value`. Three parts were left.

**`status` was clean.** The head office now warns while such entries exist.

**A migration can keep the schema version** and still allow new rows: by an enum value, a partition, or a dropped `NOT NULL` or `CHECK`. Such an edit was
demoted like any other, and no office could apply it. `RejectedEdits` inserts the late edits of an office that a promotion has retired, rolls back, and
bisects a failure. What a table rejects goes to `rowship.discarded_value` too.

**A second promotion lost the kept edits**, as the tester of the core found. They are rows of an internal table at the office that took them, and a handover
dropped all such rows. It now accepts new entries of `rowship.discarded_entry`, except the copies of migrations.

**Rejected.** A new schema version for each such migration: offices of release 0.4.0 would compute other steps, and it would not help for an earlier one.

**Test.** `OldHeadEditsIT.rowsThatOnlyTheUnshippedMigrationAllowsAreKeptAndReported` and `discardedValuesArriveWithoutTheCopyOfTheMigration`.

**Cost.** Each such late edit is inserted once more, which fires the replica triggers in a transaction that rolls back.

**Open.** A transaction is split if only some of its rows are kept this way. An office that `office retire` has retired, and that has a migration which the
head office has lost, still waits at its first edit behind it.
