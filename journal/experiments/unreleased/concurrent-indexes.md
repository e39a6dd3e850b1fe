# Indexes without stopping writers

A plain `CREATE INDEX` blocks the table's writers at each office while that office builds it. `CREATE [UNIQUE] INDEX CONCURRENTLY` does not:

```sh
echo "CREATE UNIQUE INDEX CONCURRENTLY shipment_code ON shipment (tracking_code)" > code.sql
rowship schema apply code.sql    # returns when the head office has the index
rowship schema list              # at any office: its phase and progress there
rowship wait                     # returns when every office has it
```

The head office builds the index first, and then issues the migration. If that build fails or the command is interrupted, nothing remains. Each other
office's agent builds it after the migration, while replication continues, and starts again after a crash. Until it is complete, the index is named
`rowship_build_N`. Giving a unique index its name takes a brief [lock](../../../docs/locks.md#other-table-locks).

| Subject | Rule |
|---|---|
| Other statements in the file | Each concurrent index becomes a migration of its own, and so do the statements between them. If one fails, the earlier ones stay, and the same command skips them |
| `SET` statements | They apply to all later statements of the file. The build ignores timeouts |
| `--dry-run` | It checks only the file's first migration. For an index, it looks for duplicates and builds nothing |
| A later migration | If it has a name in common with the index's statement, or names a table above the indexed partition, it waits for the build at each office. The changes that follow that migration wait too, so run `rowship wait` first |
| A duplicate at one office | The build fails there and is retried, and `rowship status` shows the value. `rowship conflict set-aside` at that office [sets aside](../../../docs/constraints.md#what-setting-aside-does) the row that the head office did not have, or else the later one. That blocks no writer |
| `verify`, anti-entropy | They skip an office until it has built its unique indexes |
| A partitioned table | As in PostgreSQL: `CREATE INDEX ON ONLY` the table, then for each partition `CREATE INDEX CONCURRENTLY` and `ALTER INDEX ... ATTACH PARTITION` |
| `DROP INDEX CONCURRENTLY` | It runs as a plain `DROP INDEX`, which holds its lock only briefly |
| Flyway, Django | Their scripts and `AddIndexConcurrently` work by the [usual steps](../../../docs/schema-changes.md#flyway-django-and-hibernate). Flyway needs the statement in a file of its own |

An office with release 0.3.0 builds the index under a lock. So does an office whose duplicates are corrected only in a snapshot transfer that needs a later migration.
