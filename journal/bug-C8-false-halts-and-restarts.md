# C8: a false clone, and restarts beside `NOTIFY`

Found by the tester of the network and by the reviewer of the code.

- **A slow link halted an office as a clone.** The parent pinged the connected agent, and its second call, for the priority,
  timed out behind queued data. `CloneGuard` took any failure for an agent of 0.1.0, which outranks all. Now only that agent's
  own error does, and any other failure repeats the check. Test: `CloneGuardTest`.
- **A replica trigger that notifies restarted replication continuously.** Such a commit takes a server-wide lock, and apply's
  lock timeout of 25 ms failed its `COMMIT`, which counts as in doubt. The commit now has no lock timeout. Only other commits hold
  that lock, so there is no deadlock; one that waits for a synchronous standby delays apply as it delays applications.
  Test: `NotifyCommitIT`.
