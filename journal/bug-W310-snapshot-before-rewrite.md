# W310: an older snapshot saw a rewritten table as empty

**Found by** the tester of clients. A `REPEATABLE READ` report at a hub counted 0 of 100 rows, once the agent had widened `int` to `bigint`.

**Cause.** A table rewrite gives each row the migration's transaction ID. An office runs a migration whenever it arrives, and
`RewriteGuard` protected only dumps.

**Fix.** `RewriteGuard` puts a planner check, like `MovedRowGuard`'s, on each replicated table or partition that the migration has rewritten,
at the head office too. Above `READ COMMITTED`, it raises `40001` if the snapshot has another file node than the current catalog. A new
snapshot always passes, so a check that a dump has restored is harmless. The agent drops the checks once each snapshot includes the migration
and no dump runs.

**Test.** `RewriteGuardIT.refusesSnapshotThatPrecedesRewrite`.

**Cost.** Until the check is dropped, planning a query of that table calls a function. An older transaction's insert fails too, and so
does a query across a `VACUUM FULL` in that time.

**Still open.** `COPY table TO` has no plan; the case is `copy_across_table_rewrite`. By reading, the same holds for two more readers, for which no
fix was tried. Local tables get no check, because the agent need not own them. At `READ COMMITTED`, a `STABLE` function uses its statement's
older snapshot. Refusing at that level would also fail each statement that has merely waited for the migration's lock.
