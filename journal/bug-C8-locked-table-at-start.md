# C8: an agent that started during a table lock opened no link

**Found by** the tester of snapshots.

**Symptom.** A hub whose agent restarted during `VACUUM FULL` or `LOCK TABLE` of one table relayed nothing until the lock ended.

**Cause.** The start checked whether a table exchange would fit on the disk, and `pg_table_size` waits for each table's lock.

**Fix.** The check has a lock timeout of 200 ms, and keeps its last result. The row estimate, which a link's thread reads for a
large backlog, locked partitions in the same way; it now reads only catalogs.

**Test.** `LockedTableStartIT`.

**Cost.** Until the lock ends, the office tells its neighbors that an exchange is possible. The merge checks that again.
