# W12: lastval() returned a counter's offset

**Found by** the testers of clients and of known issues.

**How it showed.** For a superuser or a member of `pg_read_all_data`, `lastval()` was a large negative number once the transaction
had written over 1,024 rows.

**Cause.** Only a draw of a single counter restored `lastval()`, and a draw from a block did not.

**Fix.** Both restore it for a role that can read the sequences. For other roles `lastval()` still fails.

**Test.** `CaptureSessionIT.superusersLastvalIsTheLastKeyOfALargeTransaction`.

**Cost.** A privilege check for each row of a large transaction, and two more sequence calls for those roles; not measured.

## A write failed while the session's last sequence was dropped

**How it showed.** In `TortureIT`, 16 ms before an upgrade from 0.3.0 ended, a write got `XX000`, "could not open relation with OID 16601".

**Wrong guess.** That a trigger of 0.3.0 was still running. None can be: the upgrade replaces each table's triggers under a lock that excludes writers, and drops their objects afterwards.

**Cause.** The OID was that of `block_offset`, from which the old trigger had made the session's last draw. The new trigger's `lastval()` checks that this
sequence exists, waits for the lock of `DROP SEQUENCE`, and then cannot open it. The drop of an application's own sequence had the same effect.

**Fix.** Both handlers around `lastval()` also catch `internal_error`. The second call finds no sequence, which was already handled. Any other such error of a draw is raised
by its one retry. The write still waits for the dropping transaction. Keeping `block_offset` would have fixed only the upgrade.

**Test.** `CaptureSessionIT.writeSurvivesAConcurrentDropOfTheSessionsLastSequence` gave the same error in the same line of the trigger.

## `RETURNING _version` was too low

**Cause.** Most inserts skip the lookup of their key's tombstone, and capture corrects the version afterwards.

**Fix.** Only a top-level `INSERT` or `COPY` without the word `RETURNING` and without a second statement may skip it.

**Test.** `CaptureSessionIT.returningGivesTheStoredVersionOfADeletedKey`.

**Cost.** The backend's CPU time in microseconds a row, in three alternating runs on a host with a load of up to 100:

| Insert | Before | After | With a lookup for each row |
|---|---|---|---|
| 100,000 rows | 18.9, 14.9, 18.7 | 18.6, 15.4, 19.5 | 25.4, 19.5, 22.2 |
| 100,000 rows with `RETURNING` | 19.6, 16.7, 18.0 | 26.2, 33.4, 27.4 | 28.5, 21.4, 26.2 |
| One row | 265, 250, 209 | 199, 260, 253 | 281, 207, 288 |
| One row with `RETURNING` | 259, 230, 232 | 280, 288, 251 | 266, 234, 262 |

## Deletes without a visible tombstone, and functions

**Cause.** A delete by the same statement has no tombstone yet, and a concurrent one can commit between the lookup and the index insert. The text
of a function that a plain `INSERT` calls was not searched.

**Fix.** While a delete of the table awaits its capture, or if the statement names `_version`, an insert also looks for its key's row in the statement's
snapshot. The trigger's call stack shows a nested statement, which then always looks up the tombstone.

**Rejected, not built.** Reading the table for each insert with `RETURNING`, which could lock all partitions for each insert of an ORM.

**Tests.** The other `CaptureSessionIT.returningGivesTheStoredVersion` tests.

**Cost.** Each row of a plain insert reads its call stack, which took 0.6, 0.8 and 1.3 microseconds in three runs of a separate function on a loaded host.
The other checks were not measured.

**A regression.** The tester of this fix found that the lookup's predicate lock failed `SERIALIZABLE` writers of different keys. At that level, it now runs only
if the statement names `_version` (`CaptureSessionIT.serializableKeyChangeTakesNoPredicateLockOnItsNewKey`). So there an orphan again cannot take a key that
its statement has freed ([W5](bug-W5-refused-statements.md)).

**Open.** The stamp is computed before the insert has waited for a concurrent transaction, whose own inserts and updates of the key are invisible until then.
A function's statement no longer sees a row that the calling statement has deleted. A protected row over an unprotected one must keep version 1 for the token guard.
