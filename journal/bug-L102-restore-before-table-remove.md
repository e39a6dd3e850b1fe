# L102: a backup from before `table remove` does not get that table's later edits (open)

**Found by** the tester of operator tools.

**Cause.** Once the neighbor has deleted its segments, the office gets a snapshot, which has only the tables that still replicate.

**No fix.** The edits remain only in the other offices' plain tables. Those have no stamps, and their owners may have edited, altered
or dropped them since, so no office can tell their state at the removal. Keeping a frozen copy of each removed table for good would
defeat an erasure and double its size. This is argued, not built. The case is `restore_before_table_remove`.

**Attempts.** Two fixes were tried by hand, in one run with two offices. The hub edited row 1 after its backup and row 3 after its restore.
The head office edited row 2 after the removal.

| Attempt | Result |
|---|---|
| Keep the log from the removal on, with `recent_log_age` at a year | Row 1 stayed stale, because its segment was deleted before the removal |
| Copy the neighbor's plain table | Row 1 was correct. But the head office's local edit of row 2 spread, and the edit of row 3 remained only in `discarded_value` |

Not built: record a digest of the table at its removal, and copy the neighbor's rows while they still match it, except for keys with a
later local edit. That needs a transfer of rows without stamps, and helps only while nobody has changed the table.
