# T4: a paused agent kept its row locks

**Found by** the tester of histories: after `SIGSTOP` of the agent inside an apply transaction, a local `UPDATE` still waited after 75 s.

**Cause.** The agent enforced every limit on apply's locks itself, and turned off the server's `idle_in_transaction_session_timeout`.

**Fix.** Apply's sessions set it to 45 s. A running agent can wait longer inside a transaction, for an earlier batch or a snapshot's chunk,
so each busy session gets an empty query every 10 s. A resumed agent finds its connection closed, and restarts its tasks.

**Other sessions.** A pause in a token transfer kept its locks too, as did one while the server was sending a large result. Each connection of
the agent and the commands now has the timeout and the empty queries, and apply's have a `tcp_user_timeout` of 45 s.

**Open.** By reading: no server timeout runs while it waits for the rest of a statement or for `COPY` data, except `transaction_timeout` from
PostgreSQL 17, which would also end a long merge. A watchdog would need a session that always runs a statement, whose snapshots delay
exchanges and vacuum. `tcp_user_timeout` cannot cover the sessions that a slow link throttles.

**Test.** `PausedAgentIT`.

**Cost.** An empty query every 10 s in each open transaction. After a pause of 45 s, a snapshot transfer starts again, and a command fails.
