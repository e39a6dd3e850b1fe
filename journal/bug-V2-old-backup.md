# V2: an old backup's last edits became false conflicts

**Found by** the tester of the documented limits, and by a failure of `HubRollbackIT`.

## A restore after the log's expiry

**Cause.** A backup cannot know that its last edits were delivered, so a neighbor must prove that with a sample of the backup's very last change. The log keeps 64 MB, and the archive only the newest 8 samples.

**Fix.** Before retention deletes a neighbor's segments, `NeighborSampleArchive` stores a sample of each change at which a backup can end. That is each single counter, and the last of each run of block counters.
It answers only requests for samples, so a handshake is as before: the restored office stages its rows, and then drops them as proven.

| Other option | Why not |
|---|---|
| Thin the samples by age | A sample proves only the changes before it, so the backup's last edits would stay unproven |
| Use the samples in the stored markers | They exist only for edits that were made offline, and a marker's history need not be the one that an office has received |
| Trust a database with the sign of a restore | A backup can have been taken after a rollback |

**Test.** `ExpiredLogHistoryIT.oldBackupMakesNoConflictAfterEachLogHasExpired`.

**Cost.** Up to 256 MB at each office, at about 5 bytes for an edit. Retention decodes each neighbor's segment once more. Neither was measured.

## An edit from before a memory snapshot

**Cause.** One contradiction voids all matches of its origin, because a match then says nothing about lower counters. It voided the marker's sample of the shared edit too. That is the step which
[the release's note](release-0.5.0.md) had not traced.

**Failed attempt.** A matching sample always proved its own change, on the assumption that equal IDs and edit times mean one change. A backfill keeps the row's earlier edit time, so two histories
can have the same sample for different values. A tester of the fixes repeated a backfill of 20 rows after a resumed snapshot and a failover, and the first history's edits were in neither the table nor the conflict log.
A false conflict loses nothing, so the rule was removed before the release.

**Test.** `HubRollbackIT` again waits for the hub's stored acknowledgement.

## What remains

Edits that a neighbor got by a snapshot have no sample, except the last. That includes C400, which was not attempted. After a rollback, a shared edit whose acknowledgement the snapshot lacks is still disputed.
