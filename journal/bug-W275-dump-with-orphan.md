# W275: a dump with an orphan restored without its foreign key

**Found by** the tester of operator tools. `pg_restore` reports the error and continues. The office then accepts rows without a parent.

**Cause.** The key is marked as validated, so the dump's statement validates it.

**Fix.** Every 5 s the agent records this office's validated foreign keys in `rowship.foreign_key`, which the dump carries. In another database than
the recorded one, it tries each missing key before apply starts. If an orphan fails the validation, it adds the key as `NOT VALID`. Otherwise it
rolls back, because `pg_restore` would have created that key, so it was dropped on purpose.

**Rejected.** Marking the key `NOT VALID` while it has an orphan needs writes to `pg_constraint`.

**Test.** `RestoredForeignKeyIT`.

**Cost.** One catalog query every 5 s. After a restore, each missing key blocks the writers of its two tables for one validation, and
replication waits for those locks.

**Remainder.** Nothing enforces the key until the agent starts. PostgreSQL before 18 has no `NOT VALID` foreign key on a partitioned table, and the agent
cannot alter the table of an unrelated owner; it logs the failed statement. The case `dump_with_orphan` shows the first. Dumps from before 0.3.0 have no
record. A key that was dropped after the last record, and already has an orphan, returns.
