# T6: calls outlasted their timeout after a backward clock step

- **Found by** the testers of known issues and of the network.
- **How it showed.** After a step of an hour, token calls and `wait_until_reached` with a timeout of 5 s still ran after 45 s.
- **Cause.** `pg_sleep` follows the wall clock. The agent knew only token calls, and could cancel only those of the tables' owners.
- **Fix.** Each wait shows its latest time in an advisory lock. A superuser's function cancels the backends whose lock is in the
  future, and no others. The agent calls it every 5 s. `wait_until_reached` cannot commit, so it takes the lock in a subtransaction that
  it rolls back; otherwise locks would accumulate, and a later statement could be cancelled.
- **Test.** `ClockStepIT.cancelsAWaitThatTheAgentsRoleCannotSignal`.
- **Cost.** One read of `pg_locks` every 5 s; not measured.

## Without an agent, nothing cancelled the call

- **Cause.** `pg_sleep` and each timeout compare the wall clock with their end, so the call could not notice the step itself.
- **Fix.** The cost delay of `ANALYZE` is a relative sleep. While no agent runs, a wait analyzes a table of five pages between its polls, and raises
  `57014` if the clock has stepped back. Waiters take turns on that table's lock, so `pg_sleep` stays while an agent runs.
- **Tests.** `ClockStepIT.waitWithoutAnAgentEndsItself` and `waitWithoutAnAgentUsesNoWallClockSleep`.
- **Cost.** One more probe of the agent's lock for each poll, and without an agent a read of `pg_locks`; not measured. A paused agent keeps its lock, and
  cancels the call when it resumes.

## With a paused agent (E9, open)

Options that were reasoned through, and not built:

| Option | Why not |
|---|---|
| Always sleep by `ANALYZE` | It is the only complete fix. Each call would lose its immediate wake-up, and all waiters would take turns on one lock |
| Do so once the agent's heartbeat is old, or once the call is | A call that sleeps between the pause and that moment still hangs. Each idle office would write the heartbeat several times a second |
