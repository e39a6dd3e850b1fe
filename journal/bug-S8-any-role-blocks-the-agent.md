# S8: any role could block the agent, or skip guarded triggers

**Found by** the tester of access control. **Tests:** `RoleIsolationIT`.

| How it showed | Cause | Fix |
|---|---|---|
| A temporary table with a trigger named `~rowship_stamp` made the agent apply rows in its owner's time zone | The trigger's name identified replicated tables | They come from `rowship.replicated_table` |
| The agent did not start while a role held its advisory lock | Any role can take any advisory lock | `AgentLock` counts only holders with the agent's privileges, and takes a random key if 0 is held |
| `SET rowship.is_merging = on` skipped an audit trigger | The function only read the setting | The setting names a conflict that the transaction has recorded as merged |

A secret lock key was rejected, because `pg_locks` shows it. So was reading the call stack in `is_merging()`, because the
stack contains the text of the caller's statement.

**What remains.** A merge runs with the caller's privileges, so a role that may merge an open conflict can take each of its steps by hand, and keep
`is_merging()` true until that transaction ends. The conflict log then names that role. PostgreSQL cannot mark an invoker's function in a way that
the invoker cannot: a definer's function cannot return to the caller's role, and a `SET` clause needs the caller's privilege. Merging as the
agent would bypass the caller's column privileges and row security. Any role can also hold a counter lock, which keeps gaps open, or fill
the shared lock table.

**Cost.** `is_merging()` is a PL/pgSQL call for each row, and no longer inlined (not measured). A start beside a held lock
takes 3 s longer.

## Advisory locks blocked all writers

Any role could hold the lock of `next_key()`, or that of the next counter window. `next_key()` now locks a view, which needs a privilege.
A writer only tries its counter lock, and otherwise takes the first free lock of a class that stands for all counters.

**Test.** `CaptureSessionIT.advisoryLocksOfAnotherSessionDelayNoWriter`. The cost was not measured.

## Advisory locks blocked token calls and protected inserts

| Lock | Fix |
|---|---|
| The queue of a table token blocked inserts of new keys | It is the lock of a view for each protected table |
| That of the next hold ID blocked `acquire_table_tokens` | The call skips an ID whose lock is held |
| That of a hold's scan did too | The scan takes a table lock, which the agent finds by the session's PID |
| A session that queued for a hold's lock kept the tokens after the hold had ended | The agent compares the PID in `pg_locks` |

The lock that wakes a caller stays advisory. Holding it only makes the call poll every 250 ms.

**Tests.** `TokenHoldIT.advisoryLocksOfAnotherSessionDelayNoInsertOrCall` and `advisoryLockOfAnotherSessionProlongsNoHold`.

**Cost.** While a hold exists, each token step reads `pg_locks`. The view's lock is a dynamic statement. Neither was measured.
