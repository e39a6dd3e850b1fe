# L27: a dump that started during a rewriting migration had an empty table

**Found by** the tester of operator tools. After the restore the table was empty, and `wait` and `status` reported nothing.

**Cause.** `pg_dump` takes its MVCC snapshot before its locks, and a rewritten table has no rows in an older snapshot. The dump's
version vector still claimed them.

**Fix.** `RewriteGuard` rolls a migration back if it has rewritten a table while a dump started, and the migration runs again after
the dump. It yields only once, because frequent dumps would starve it, and it cannot see a dump on a standby or from an exported
snapshot. So it also renames an empty table. Such a dump then fails, because it cannot lock the name that it sees.

**Tests.** `RestoredEditsIT.migrationYieldsToDumpThatStartsDuringItsRewrite` and `failsDumpWhoseSnapshotPrecedesRewrite`.

**Cost.** A rewrite can run twice, and a dump can fail and must be repeated.
