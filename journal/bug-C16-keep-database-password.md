# C16: `join --keep-database` locked out the running agent

**Found by** the tester of operator tools.

**Cause.** The command always gave the agent's role a new password, and a running agent kept the old one.

**Fix.** It keeps a stored login that works on this database. If there is none while an agent is connected, it refuses before it
changes anything.

**Test.** `EnrolmentIT.replacesALostAuthorityWithoutLosingEdits`.

**Cost.** The command no longer replaces a working password. To replace one, stop the agent and remove the role's password first.
