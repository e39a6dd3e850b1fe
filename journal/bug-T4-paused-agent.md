# T4: a paused agent kept its row locks

**Found by** the tester of histories: after `SIGSTOP` of the agent inside an apply transaction, a local `UPDATE` still waited after 75 s.

**Cause.** The agent enforced every limit on apply's locks itself, and turned off the server's `idle_in_transaction_session_timeout`.

**Fix.** Apply's sessions set it to 45 s. A running agent can wait longer inside a transaction, for an earlier batch or a snapshot's chunk,
so each busy session gets an empty query every 10 s. A resumed agent finds its connection closed, and restarts its tasks.

**Limit.** By reading: a pause inside a `COPY` or a statement's parameters, or in a short transaction of another session, such as a token
transfer's, still keeps the locks.

**Test.** `PausedAgentIT`.

**Cost.** One more thread for each apply connection.
