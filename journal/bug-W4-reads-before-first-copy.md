# W4: readers saw empty tables before a first copy

**Found by** the testers of known issues and of leads.

**Symptom.** At a new office, a query returned no rows, instead of `55000`, if it named a partition, read through a superuser's
view, or came from a role with `BYPASSRLS`.

**Cause.** The guard was a row security policy on the root table.

**Fix.** Each table and partition also gets a statistics object whose expression the planner evaluates for every query. It admits
superusers and the agent, and DDL that has locked the table, because `CREATE INDEX` plans a scan too.

**Test.** `FirstCopyQueryIT`.

**Cost.** One statistics object for each table and partition until the first copy.

**Still open.** `COPY table TO` has no plan, so only row security can refuse it, and under row security `COPY FROM` fails. Removing
the policies in the copy's own transaction would end the spurious `0A000`, but each `COPY TO` that waits for that transaction's lock
would then silently return no rows. Frozen rows would solve both, but `COPY FREEZE` refuses partitioned tables, and needs a `TRUNCATE` whose
lock lasts for the whole copy; that was not tried.
