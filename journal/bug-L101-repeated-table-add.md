# L101: a backup from before `table add` reverted rows at all offices

**Found by** the tester of operator tools. An updated row got the backup's value again, and a deleted one returned.

**Cause.** The restored office ran the migration a second time, and published the backup's rows with the current time.

**Fix.** A migration now arrives with the last version that each office is known to have run. An office that repeats a `table add` sets
its rows aside, and gets its first publication back. The copy of a migration in the head office's channel overtook that statement in one
of two test runs, so such a copy of a `table add` waits for it.

**Rejected.** Deleting the rows: the table is local after the restore, so applications may have written it. Adopting them without
an operator would bring back the deleted ones.

**Test.** `AddedTableRowsIT.backupFromBeforeTableAddPublishesNoRowAgain`.

**Cost.** The table is empty at that office until its rows return, and `wait` fails until the operator has decided.

**Limit.** The rows are still published again if the neighbor has not applied the first publication (case `restore_before_table_add`)
or, by reading, has an earlier release.
The tester of this fix found a third cause: a migration that is pending in the backup runs before any neighbor is connected.
