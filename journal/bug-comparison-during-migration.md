# A migration between two requests of anti-entropy

`PublishedConflictIT` failed once in CI, because anti-entropy reported a row that was equal at both offices.

A background snapshot releases its locks between requests, so that it delays no DDL. PostgreSQL resolves a query's column names in the
current catalog, whatever the snapshot. After `DROP note; ADD note ... DEFAULT` at one office, that office hashed the new column under the
old schema version. The existing check looked only for a rewritten table, and a column with a constant default needs no rewrite. A repair
reads its values through the same snapshot, so it could also have delivered the wrong column; that was read, and not reproduced.

| Option | Verdict |
|---|---|
| Compare the snapshot's `pg_attribute` with the system cache | Misses renamed enum labels and exchanged table names |
| Read `xmax` of the catalog row that each migration updates | Row locks also set it |
| Read the last migration's ID on a second connection after each request | Chosen: one query, and it covers every migration |

`ComparisonDuringMigrationIT` shows the false difference without the check. `verify` keeps its lock, and was never affected.
