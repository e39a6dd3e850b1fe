# L260: a cascade trigger followed another foreign key

Found by the tester of clients. It was a regression from the fix that let the fix script's triggers survive renames.

**How it showed.** A migration added a second foreign key to a local table, and dropped the one that the trigger replaced. A
delete of the parent then deleted the local rows, instead of failing. With two foreign keys, a rename of one made each write of
the parent fail.

**Cause.** If no foreign key had the recorded name, the trigger took the only remaining one for the renamed original.

**Fix.** The script marks the foreign key with a comment, which survives a rename, a type change and a dump, and is dropped with
the constraint. The trigger looks for the comment, and then for the name. Without either it does nothing, as PostgreSQL does
after a dropped constraint. Column numbers were the other option, but they differ between offices and after a restore.

The tester of this fix found that an office which defers a migration's constraints created them again without their comments.
It now keeps them.

That tester also found that a foreign key which is created again under its name, without an action, still cascaded. The function
now has a comment too. The name alone counts only if that comment is missing, as after `pg_dump --no-comments`, if the foreign key
has another comment, or if it has the trigger's action itself. The fix script keeps the comments of the foreign keys that it creates
again for a new primary key.

**Open.** A foreign key that is created again and given a comment looks like the original with a replaced comment, and still cascades.
So does one in a database without comments, and one that was created again before the upgrade from 0.2.0.

The tester of that second fix (7a97f48a) found that it ends the cascade after the restore of a [dump with an orphan](bug-W275-dump-with-orphan.md).
The foreign key and its comment fail to restore, while the function keeps its comment, so the key that the operator adds looks like one that was
created again. A replicated delete then leaves the local children, and a local one fails with `23503`. The code is unchanged: the runbook now says to
repeat the failed `COMMENT ON CONSTRAINT` too, and W275 lists it.

**T260.** The trigger queried the catalog for each row. It now keeps the referenced column numbers in a setting until the transaction
ends, and skips an update that leaves them unchanged. Any role can write a setting and the function has its owner's privileges, so
the setting holds no statement, and the trigger that refuses moves between partitions ignores it. Deletes, changed keys and that
trigger still query for each row, which is open. A `WHEN` clause would make PostgreSQL refuse a change of the column's type.

**Test.** `FixScriptIT`. `recreatedForeignKeyHasOnlyItsOwnAction` and `updatesOfOtherColumnsLookUpTheForeignKeyOnce` failed without the fixes.

**Cost.** Removing the foreign key's comment ends the cascade. In two runs each on a busy machine, an update of 50,000 parents took
1.5 to 1.6 s, against 7.0 to 8.1 s before. Their delete took 8.1 to 8.7 s, against 8.7 to 9.1 s.
