# C110: equal schemas differed across PostgreSQL versions

**Found by** the tester of clients. With a column named `json`, `join` and `verify` reported a difference between versions 15 and 18, and
`table add` never ran there. A partial grant at a head office with version 17 kept older servers from joining.

**Cause.** Versions 16 and 17 added keywords, which they print in quotes. `pg_dump` lists the new privilege `MAINTAIN`.

**Fix.** `SchemaDescription` removes the quotes of those 13 keywords. Removing all needless quotes would have made an office of 0.2.0 report
a column named `order`. A server before version 17 gets the dump without `MAINTAIN`.

**Tests.** `MigrationReplayIT.addsATableOnceItsIndexHasThePredicateOfTheHeadOffice`, `DumpScriptTest`.

**Cost.** By reading, `verify` of 0.2.0 on version 17 reports such a column against an upgraded office.

**Open.** By reading, the ID of a table or schema version is a hash of the printed name of the table or type, so those names must still
be printed equally. Another ID would break the networks that already run on version 16 or later. The case is `keyword_table_name`.

## Tables, types and schemas

Set-up, `table add` and migrations now refuse such a name, also in a network with one PostgreSQL version: an upgrade of one office's server would
change the printed name, and with it the ID of a schema version. `doctor` names an existing one. The test is
`MigrationReplayIT.refusesToAddATableThatPostgresVersionsNameDifferently`.
