# W5: valid statements were refused

**Found by** the testers of clients, of access control and of other systems' reports.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The insert of a deleted key failed with `42883` or `23514` | The restamp evaluated the constraints under `pg_catalog` and UTC | It gets the application's path. The capture triggers keep the caller's time zone and field order | `TableSettingsIT.keyCanBeReplacedUnderConstraintsThatNeedTheSettings` |
| Bulk statements failed under `plpgsql.extra_errors` | `SELECT INTO` over many rows | `LIMIT 1` | `TableSettingsIT.bulkStatementsIgnoreTheExtraErrorsOfPlpgsql` |
| After a cancelled `REINDEX CONCURRENTLY`, all index DDL was refused | The invalid copy counted as a new unique index | The guard ignores such copies, and the upgrade removes recorded ones | `DdlGuardIT.ignoresTheCopiesOfACancelledReindex` |
| With `standard_conforming_strings = off`, the DDL guard's patterns matched wrongly (found by the lead) | Function bodies are parsed under the session's setting | Those that an application's session runs have no backslash in a plain literal | `TableSettingsIT.guardWorksWithoutStandardConformingStrings` |

**Cost.** Outside UTC, capture calls `format_in_utc` for each value of a user's type, or of an array or range of `timestamptz`
(not measured).

## Open

- **An unchanged unique column in `SET` deadlocks with inserts of children.** With any `BEFORE UPDATE` row trigger, PostgreSQL
  chooses the row lock from the `SET` list, before it knows the values. The stamp needs that trigger. Not attempted.
- **A restamp checks an orphan's unchanged foreign key.** PostgreSQL checks each foreign key of a row version of the current
  transaction. Skipping that is safe only if the replaced version had no queued check, which SQL cannot see. Not attempted.
