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

**Open.** A foreign key that is created again under its name still cascades, as in 0.2.0. Its definition equals the one that the
fix script leaves, so the catalog does not show whether its author wants the cascade to end. Matching only the comment would
instead end the cascade silently after `pg_dump --no-comments`.

**Test.** `FixScriptIT`.

**Cost.** Not measured for this change. The tester measured the catalog query for each row, which this fix keeps: with two such
triggers, an update of 20,000 parents took 4.8 s, against 0.42 s in 0.2.0, on a busy machine. That is open as T260. A `WHEN` clause
would skip most calls, but PostgreSQL then refuses a change of the column's type.
