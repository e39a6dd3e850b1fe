# C150: an agent exited if it started during `rowship upgrade`

**Found by** the tester of clients.

**Symptom.** The agent ended with "another agent is already running", while `rowship upgrade` reported success. Without a service
manager, the office stayed down.

**Cause.** The command takes the agent's lock for the upgrade, and an agent treated each refusal at its start as a second agent.

**Fix.** A refusal is fatal only once the database has the current format. Before that, the agent reports the cause and tries again.

**Test.** `BusyUpgradeIT.agentWaitsWhileTheUpgradeCommandHasTheDatabase`.

**Cost.** A second agent on a database of an earlier format waits instead of exiting.
