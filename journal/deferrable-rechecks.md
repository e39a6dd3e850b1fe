# Duplicates under a deferrable constraint (D6)

**Problem.** A local transaction inserted a value, and another office's duplicate was applied before it committed. The local
insert had seen no duplicate, so it queued no check. The replica role suppressed the applier's check. Both rows were committed
and visible until the monitor repeated its check, which waited for every older write transaction of the server.

Only PostgreSQL's `unique_key_recheck` sees a row that is not committed yet, so the applier has to run it.

| Option | Result |
|---|---|
| `ENABLE ALWAYS` on the internal trigger | A prototype passed the case. It needs a superuser for each new constraint, and a dump does not keep it. It also affects each other writer in the replica role, such as a dry run |
| Wait for the table's open writers | Not built. One open transaction would stop the channel, whatever it has written |
| Switch the role around the internal trigger, as a [restamp](restamp.md) does | Chosen. A dump keeps it, and a transaction opts in by a setting |

The check must follow the applier's own evictions, so such a transaction defers all constraints. If the check then waits for
an open duplicate, the lock timeout rolls the batch back, and the retry evicts one row as usual. The repeated check and its
queue state are deleted.

Only a table with a deferrable index gets the triggers for inserts, so the DDL guard now refuses to make the first one directly.

**Cost.** Not measured. Each switch of the role invalidates the connection's plans, so a batch that writes such a table is
planned again. A replica constraint trigger that is `DEFERRABLE INITIALLY IMMEDIATE` fires at the commit of such a batch.

**Test.** `ConstraintIT.deferrableDuplicateWaitsForAnOpenTransaction`.
