# C3: the head office accepted migrations that no other office could run

**Found by** the tester of schemas, in eight forms. Each blocked the head office's channel permanently.

**Cause.** The head office ran other code than the offices, on other rows, at another time. The offices also repeated its refusals,
whose causes they cannot remove.

**Fix.** Refusals for a script's text now run only at the head office, and the others take its results as given. So a migration
that 0.2.0 issued runs after the upgrade. The refusals are still needed, because an office of 0.2.0 would block.

| Form | At the head office | At the others |
|---|---|---|
| Over 100 dropped columns | | One `num_nonnulls` call for each column |
| A dropped value of over 16 MiB | | Stored in parts, which the view joins |
| `'now'` in a range, array or domain default | Refused | The head office's constant is written into the rows |
| `ADD` and `SET DEFAULT` in one statement | Refused by `attmissingval`, also without rows | The same |
| `setval` or `RESTART` on a ranged sequence | Refused | The bounds are lifted during the script, and the state is restored |
| Rows in a default partition | | They leave the partition during the script, and new constraints are validated afterwards |
| A read before the first copy | | The script runs again without the guard. After any other failure, the first copy may go first |
| `table add` of a table that differs | The migration carries digests | It fails until the owner corrects the table |

`setval` survives a rollback, but not after `ALTER SEQUENCE ... RESTART` in the same transaction, which gives the sequence a new
file. A table that 0.2.0 added with differences is repaired by `table remove --allow-offline` and `table add`: a removal now discards
changes by table ID, also those of an unknown schema version.

**Rejected.** Sending each added table's whole `SchemaDescription` exceeds the message limit for 1,000 tables, by estimate. Revoking
`UPDATE` on the sequences would need no lock, but misses superusers and would rewrite every ACL in each migration.

**Tests.** `MigrationReplayIT`, `DiscardedValuesIT`, `FirstCopyMigrationIT`, `BlockedMigrationUpgradeIT`.

**Cost.** A script that mentions `setval` blocks `nextval` on all ranged sequences until it commits.

## Index predicates

The tester of operations added a table whose unique index had another predicate at a hub, and the copies then differed. The digests
now include the unique indexes, exclusion constraints, generation expressions and partition bounds as `verify` describes them, which
is the same on each PostgreSQL version and after a restore. A draft compared the text without casts and parentheses, and so took
`(a OR b) AND c` for `a OR b AND c`. The bodies of functions are left to `verify`, since an office can replace them at any time.
Tests: `MigrationReplayIT.addsATableOnce*`.
