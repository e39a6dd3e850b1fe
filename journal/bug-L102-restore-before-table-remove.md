# L102: a backup from before `table remove` does not get that table's later edits (open)

**Found by** the tester of operator tools.

**Cause.** Once the neighbor has deleted its segments, the office gets a snapshot, which has only the tables that still replicate.

**No fix.** The edits remain only in the other offices' plain tables. Those have no stamps, and their owners may have edited, altered
or dropped them since, so no office can tell their state at the removal. Keeping a frozen copy of each removed table for good would
defeat an erasure and double its size. This is argued, not built. The case is `restore_before_table_remove`.
