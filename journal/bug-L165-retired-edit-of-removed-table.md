# L165: a retired office's late edits of a removed table are dropped (open)

**Found by** the tester of operator tools.

**Symptom.** An offline office inserted a row, the table was removed with `--allow-offline`, and the office was retired. Its handover
delivered a later edit of another table, but `rowship.discarded_value` at the head office stayed empty. Without the retirement, it has an entry.

**Cause.** `LateEditSession.demoteChanges` keeps only the changes of current user tables, to exclude those of internal tables. The
handover still acknowledges the others.

**No fix was tried.** The case is `retired_edit_of_removed_table`.
