# T6: calls outlasted their timeout after a backward clock step

- **Found by** the testers of known issues and of the network.
- **How it showed.** After a step of an hour, token calls and `wait_until_reached` with a timeout of 5 s still ran after 45 s.
- **Cause.** `pg_sleep` follows the wall clock. The agent knew only token calls, and could cancel only those of the tables' owners.
- **Fix.** Each wait shows its latest time in an advisory lock. A superuser's function cancels the backends whose lock is in the
  future, and no others. The agent calls it every 5 s. `wait_until_reached` cannot commit, so it takes the lock in a subtransaction that
  it rolls back; otherwise locks would accumulate, and a later statement could be cancelled.
- **Test.** `ClockStepIT.cancelsAWaitThatTheAgentsRoleCannotSignal`.
- **Cost.** One read of `pg_locks` every 5 s; not measured.
- **What remains.** Without a running agent, nothing cancels the call. SQL has no monotonic sleep.
