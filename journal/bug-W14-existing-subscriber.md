# W14: `table add` stops a subscriber that lacks the stamp columns (open)

**Found by** the tester of reports. The subscriber fails at the table's first change, and resumes without loss once it has the columns.

**Cause.** A publication without a column list sends every column.

**Not a fix.** `init` and `table add` now name such a publication, and the manual has the subscriber's `ALTER TABLE`
(`SetupIT.namesThePublicationsThatWouldSendTheStampColumns`).

| Option, argued and not built | Why not |
|---|---|
| Refuse the table | The publisher cannot see a subscriber's columns, so this would also refuse prepared subscribers and other consumers |
| Add a column list | `FOR TABLES IN SCHEMA` cannot have one, it hides later columns, and updates fail under `REPLICA IDENTITY FULL` |
