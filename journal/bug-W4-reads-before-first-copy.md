# W4: readers saw empty tables before a first copy

**Found by** the testers of known issues and of leads.

**Symptom.** At a new office, a query returned no rows, instead of `55000`, if it named a partition, read through a superuser's
view, or came from a role with `BYPASSRLS`.

**Cause.** The guard was a row security policy on the root table.

**Fix.** Each table and partition also gets a statistics object whose expression the planner evaluates for every query. It admits
superusers and the agent, and DDL that has locked the table, because `CREATE INDEX` plans a scan too.

**Test.** `FirstCopyQueryIT`.

**Cost.** One statistics object for each table and partition until the first copy.

## `COPY table TO` in a transaction from before the copy

It returned no rows, because it has no plan, and the planner checks replaced the policies after about 100 ms.

**Fix.** `GuardRemoval` keeps the policies until the local transactions with an older MVCC snapshot have ended, unless row security
exempts their roles.

**Test.** `FirstCopyIT.refusesMvccSnapshotThatPrecedesFirstCopy`. It had asserted that the policies end beside such a transaction; it now
asserts that beside a superuser's.

**Cost.** PostgreSQL refuses `COPY FROM` under row security, so that fails for as long as such a transaction is open.

**Still open.** `COPY table TO` of a partition, with `BYPASSRLS` or on a standby, and `COPY FROM` beside a reader that prevents the
policies' removal. Removing them in the copy's own transaction would make each `COPY TO` that waits for its lock return no rows. Frozen
rows would solve both, but `COPY FREEZE` needs a `TRUNCATE` whose lock lasts for the whole copy; that was not tried.

**Still open.** `COPY table TO` has no plan, so only row security can refuse it, and under row security `COPY FROM` fails. Removing
the policies in the copy's own transaction would end the spurious `0A000`, but each `COPY TO` that waits for that transaction's lock
would then silently return no rows. Frozen rows would solve both, but `COPY FREEZE` refuses partitioned tables, and needs a `TRUNCATE` whose
lock lasts for the whole copy; that was not tried.

## A parallel restore

The tester of operator tools found that `pg_restore -j` failed for a dump from before the first copy. An index build evaluated the
check as the table's owner, before the grants were restored. The check now admits DDL before it reads the schema `rowship`.
`FirstCopyQueryIT` builds an index without that grant.
