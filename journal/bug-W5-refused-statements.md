# W5: valid statements were refused

**Found by** the testers of clients, of access control and of other systems' reports.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The insert of a deleted key failed with `42883` or `23514` | The restamp evaluated the constraints under `pg_catalog` and UTC | It gets the application's path. The capture triggers keep the caller's time zone and field order | `TableSettingsIT.keyCanBeReplacedUnderConstraintsThatNeedTheSettings` |
| Bulk statements failed under `plpgsql.extra_errors` | `SELECT INTO` over many rows | `LIMIT 1` | `TableSettingsIT.bulkStatementsIgnoreTheExtraErrorsOfPlpgsql` |
| After a cancelled `REINDEX CONCURRENTLY`, all index DDL was refused | The invalid copy counted as a new unique index | The guard ignores such copies, and the upgrade removes recorded ones | `DdlGuardIT.ignoresTheCopiesOfACancelledReindex` |
| With `standard_conforming_strings = off`, the DDL guard's patterns matched wrongly (found in a review) | Function bodies are parsed under the session's setting | Those that an application's session runs have no backslash in a plain literal | `TableSettingsIT.guardWorksWithoutStandardConformingStrings` |

**Cost.** Outside UTC, capture calls `format_in_utc` for each value of a user's type, or of an array or range of `timestamptz`
(not measured).

## An orphan could not take a key that its statement had freed

**Cause.** The freed key had no tombstone when the row was stamped, so the row was restamped. PostgreSQL checks each foreign key of a row
version of the current transaction, also an unchanged one.

**Fix.** For a key update, the stamp reads the row that had the new key in the statement's snapshot, and takes the final version from it.
So there is no restamp. The function is declared `IMMUTABLE`, for which PL/pgSQL takes no new snapshot. A protected row that takes the key of
an unprotected one is still restamped, because the token guard needs its version.

**Test.** `CaptureTriggersIT.orphanCanTakeAKeyThatItsStatementHasFreed`.

**Cost.** One index probe for each updated key; not measured.

**At `SERIALIZABLE`** the lookup was skipped, because its predicate lock makes writers of different keys fail. It now runs from a statement's second key
update, or after a delete, since only then can a key have been freed. A single key update still takes no such lock. A bulk one can get `40001`, which a retry
ends, instead of an error that no retry ended.

**A protected row that takes an unprotected row's key** needed version 1, by which the token guard finds a new key that a nested statement has deleted again. The stamp
now makes the guard's check of a first token itself, and raises the version only if it passes. `TokenGuardIT.protectedOrphanTakesTheKeyOfAnUnprotectedRow` tests it.

## Open

**An unchanged unique column in `SET` deadlocks with inserts of children.** With any `BEFORE UPDATE` row trigger, PostgreSQL locks the row
by the `SET` list before it evaluates the trigger's condition or function, so no trigger can weaken that lock. A plain table with a trigger `WHEN (false)` waits too. The only fix is a stamp without
such a trigger. A default or generated column cannot read the old row. A second update from an `AFTER` trigger would make `RETURNING` show the
old stamp, and would refuse each edit of an orphan, as above.
