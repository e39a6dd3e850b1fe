# E3 (C401): a promotion waited for a destroyed office

**Found by** the fault test, and traced by the tester of failover on release 0.4.0.

**How it showed.** `office promote --without` never ended if the old head office's last changes followed a backlog that was destroyed with it. Also, with the head office down,
the root hub never ran a migration that its children had run, and so stopped applying their changes.

**Cause.** A migration with constraints waits for the earlier changes, and a replica trigger for its base. Both end once all active offices have answered that they lack them, but a destroyed
office stays active until the promotion commits. The migration also reset its timeout and its probe while the uplink was disconnected.

**Fix.** Both probes count a fenced office as retired. The migration's timers run while any neighbor is connected, or while the uplink is fenced. Reporting and merging of conflicts
still need the commit, because a promotion can be cancelled.

**Test.** `DestroyedBacklogIT`. The root hub's case needs the timeout of 5 minutes, and has no test in the repository.

**Cost.** A hub that is cut off with its depots now runs such a migration after 5 minutes, as those depots already did.
