# W275: a dump with an orphan restores without its foreign key (open)

**Found by** the tester of operator tools. `pg_restore` reports the error and continues. The office then accepts rows without a parent.

**Cause.** The key is marked as validated, so the dump's statement validates it.

**Not tried.** Marking the key `NOT VALID` while it has an orphan needs writes to `pg_constraint`. The agent cannot recreate
a missing key either, because offices may have different foreign keys.

The runbook now has the remedy, after which the key was enforced and `doctor`, `verify` and a migration passed. The case is `dump_with_orphan`.
