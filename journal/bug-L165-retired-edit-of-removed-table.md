# L165: a retired office's late edits of a removed table were dropped

**Found by** the tester of operator tools.

**Symptom.** An offline office inserted a row, the table was removed with `--allow-offline`, and the office was retired. Its handover
delivered a later edit of another table, but `rowship.discarded_value` at the head office stayed empty. Without the retirement, it has an entry.

**Cause.** `LateEditSession.demoteChanges` kept only the changes of current user tables, to exclude those of internal tables. The
handover still acknowledged the others.

The same filter dropped the edits of an added table that the parent did not know yet, and apply dropped the values of dropped columns.

**Fix.** The handover logs the changes of removed tables too, and closes the link at a table that it does not know. A migration records
the columns that it discards in `rowship.earlier_shape`, which a joining office receives. With those, `LateValues` decodes each change that
the head office had not seen, and saves it in the apply transaction, at the origin's parent and at the head office.

**Corrections.** The first version recognized a removed table by its ID, which 0.2.0 does not record, so such a handover never ended. The
case `late_value_after_upgrade` showed that. `MigrationIT` showed one value listed for each edit of its row, so the view now groups them.

**Rejected.** Saving in the handover misses a change that is logged before the migration and applied after it, and does not fix
[L10](bug-L10-dropped-loser-values.md). Saving at every office writes 40 copies in a network of 40.

**Tests.** `DiscardedValuesIT.keepsTheLateValuesOfARetiredOffice` and `keepsALateValueWhoseOriginHasNotRunTheMigration`.

**Cost.** Up to two more entries for each late change of a discarded value, also for one that a later change replaced. Those two offices merge a snapshot or a
large transaction with such values in place.

**Open.** Release 0.2.0 recorded no columns, so late changes for its migrations cannot be decoded. That is listed under L10.

The tester of this fix found two more effects:
- A late `regconfig` value blocked its origin if the migration had also dropped the named object. Such values now fall back on their
  text (`DiscardedValuesIT.keepsALateValueThatNamesADroppedObject`).
- **T261.** 1 million late edits of 10,000 rows made 1,988,501 entries (689 MB) and converged in 78 s, against 10,001 and 18 s
  before, in one run each on a busy machine. An edit is now skipped if the preceding one of its row and origin has the same values, which
  an index on the entries finds (`DiscardedValuesIT.storesALateValueOnlyWhenItChanges`). Skipping any stored value would give a value that returns
  its earlier time. Unless the origin saves the value too, `edited_at` is that of the first of the equal edits. The timing was not repeated.
