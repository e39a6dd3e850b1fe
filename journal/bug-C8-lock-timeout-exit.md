# C8: the agent exited if DDL started while it built a snapshot

- **Found by** the design reviewer.
- **How it showed.** `VACUUM FULL` at the sender of a snapshot ended the process with "canceling statement due to lock timeout".
- **Cause.** The snapshot builder gives way to DDL with a lock timeout. The agent took any `55P03` that ended its first session
  for "another agent is already running".
- **Fix.** That refusal has its own exception class. Any other failure restarts the session.
- **Tests.** `DatabaseClaimTest`; `BadInputIT` still sees a second agent exit.
- **Cost.** None.
