# S8: any role could block the agent, or skip guarded triggers

**Found by** the tester of access control. **Tests:** `RoleIsolationIT`.

| How it showed | Cause | Fix |
|---|---|---|
| A temporary table with a trigger named `~rowship_stamp` made the agent apply rows in its owner's time zone | The trigger's name identified replicated tables | They come from `rowship.replicated_table` |
| The agent did not start while a role held its advisory lock | Any role can take any advisory lock | `AgentLock` counts only holders with the agent's privileges, and takes a random key if 0 is held |
| `SET rowship.is_merging = on` skipped an audit trigger | The function only read the setting | The setting names a conflict that the transaction has recorded as merged |

A secret lock key was rejected, because `pg_locks` shows it. So was reading the call stack in `is_merging()`, because the
stack contains the text of the caller's statement.

**What remains.** A merge runs with the caller's privileges, so a role that may merge an open conflict can keep `is_merging()`
true until that transaction ends. The conflict log then names that role. Any role can still hold the advisory locks of token
calls and table tokens, which need a queue, or a counter lock, which keeps gaps open. PostgreSQL also lets it fill the shared lock table.

**Cost.** `is_merging()` is a PL/pgSQL call for each row, and no longer inlined (not measured). A start beside a held lock
takes 3 s longer.

## Advisory locks blocked all writers

Any role could hold the lock of `next_key()`, or that of the next counter window. `next_key()` now locks a view, which needs a privilege.
A writer only tries its counter lock, and otherwise takes the first free lock of a class that stands for all counters.

**Test.** `CaptureSessionIT.advisoryLocksOfAnotherSessionDelayNoWriter`. The cost was not measured.
