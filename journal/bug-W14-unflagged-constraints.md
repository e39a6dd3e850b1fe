# W14: three kinds of constraint needed no `--allow-constraints`

**Found by** the tester of schemas: a dry run accepted a `CHECK` on a partition, and `NOT NULL` on a domain or a new generated column.

**Cause.** `TableDefinition` read only the root table and a domain's checks, and a new column was assumed to hold a constant.

**Fix.** It also lists a partition's own constraints and a domain's `NOT NULL`, and never exempts a generated column.

**Test.** `MigrationReplayIT.refusesScript`.

**Cost.** Such a migration now needs the option, as does a new partition with its own `CHECK`.
