# W39: a migration was refused for a scan that reads no values

**Found by** the tester of clients: a `DO` block with `CREATE INDEX` and a local insert was refused. A lead added the delete of an unused
row from a local table that a replicated one references.

**Cause.** The check of [L18](bug-L18-migration-reads-missing-rows.md) took each scan in the statistics for a read, also that of an index
build, a validation or a foreign key check.

**Fix.** A scan does not count if the statement has such DDL or such a delete or update, and its code names no replicated rows in a query.
It still counts beside computed SQL, a function in another language, or a name that no longer resolves.

**Not built.** Event triggers around each DDL command could subtract its scans, but not those of a foreign key check.

**Tests.** `MigrationReplayIT.runsALocalWriteAtEachOffice`, and `refusesScript` for a real read beside the DDL.

**Cost.** An office that lacks its rows deletes the local row without seeing a late reference to it, which then is an orphan.

## Regressions of this fix

The tester of the fixes found both, and `MigrationReplayIT` has their scripts.

| Symptom | Cause | Fix |
|---|---|---|
| A `DO` block that created a local table and copied replicated rows into it was accepted | Any DDL excused the scan, and the tokens missed a table behind `WITH ORDINALITY`, a common table of its name or a computed `CREATE TABLE AS` | Only DDL that can touch a replicated table excuses a scan, and those three forms are recognized |
| A copy between local tables blocked an office that was moving rows | The check of the target's foreign key counted as a read | It counts only at the head office |
