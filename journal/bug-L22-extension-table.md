# L22: a dump lost the saved rows of an extension's table

**Found by** the tester of reports: after `table add spatial_ref_sys`, a restore failed with `column "_counter" does not exist`.

**Cause.** `pg_dump` copies such a table's rows with the stamp columns, but leaves its definition to `CREATE EXTENSION`.

**Fix.** Such a table is an obstacle, so `init`, `join` and `table add` refuse it. `doctor` reports one that is already replicated.

**Rejected.** After `ALTER EXTENSION ... DROP TABLE`, a restore would create the table twice.

**Test.** `MigrationReplayIT.refusesToAddATableOfAnExtension`.

**Cost.** A network that replicates such a table must remove it before another office joins.

## Changes to a table that was removed with `--allow-offline` (open)

They stay at their origin, and every office lists them in `rowship.discarded_value`. No fix keeps the option's meaning. When the command
returns, the head office's table is a plain one, which its owner can edit, alter or drop, and it has no stamps. A late change then
cannot be told from a concurrent one. Applying it would overwrite a local edit silently, or bring back a deleted row, and the late
changes of two offices would have no common winner. Keeping the stamps and capture until the last office has answered is correct, and is
what the command does without the option. This is argued, not built.
The same holds for a change that is saved after the command's wait: it is concurrent with the removal.
