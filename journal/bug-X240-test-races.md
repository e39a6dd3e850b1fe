# X240: races in the integration tests from M to Z

**Found by** a developer who read the tests from M to Z that are new since 0.2.0. None of these races was seen in CI.

**The agent could omit why it replaced a slot.** `SpillWatchdog` terminated the WAL sender and then threw its cause. The stream's
error could end the session first, and the agent logs only the first failure. The watchdog now logs the cause before it terminates the sender. With a delay of
300 ms after the termination, `SlotReplacementIT.importWithASavepointForEachRowDoesNotStopCapture` failed before the fix and passed after it.

The other races were not reproduced.

| Test | Race | Fix |
|---|---|---|
| `PrivilegeUpgradeIT.officeThatAnInvalidKeyHasBlockedRecovers` | Every 10 s, the agent cancels requests that expire over 3 s ahead, as after a clock step. The test set 10 minutes | It renews the request while it waits |
| Tests with one office | `TestCluster.start` returned while the agent was starting, so a dump, `setval` or DDL could overlap that start | It waits for convergence |
| `TableSettingsIT` | A restarted agent could store the search path while the next test had an overload in `public` | Each test first waits for convergence |
| `ReceiptIT.headOfficeWithoutAnAgentConfirmsBesideAnOpenTransaction` | The killed agent's backend could still hold its lock, so the call left the flush to that agent | It waits for the lock's release |
| `RestoredDumpUpgradeIT.upgradesWithoutThePrivilegeToCreateSchemas` | The dump could overlap the cleanup of the first copy | It waits for the cleanup |
| `ProvisionalEvictionIT.reportsNoOrphanWhenTheDeleteOfItsParentArrivesFirst` | It ended with changes in transit, which another test's locks would block | It waits for convergence |

**A wrong guess.** Autovacuum can flush the WAL despite a `FlushBlocker`. With `autovacuum_naptime = 1`, `SlotReplacementIT` still
passed, because the agent relies only on its own flush.

**Cost.** One more log line when a slot is replaced.

`MixedReleaseIT` later failed once at a load average of 100: it ran `verify` directly after an office's upgrade, and `verify` reported that the office
had not answered. By reading, its agent had not reconnected. The test now waits for that; its assertions are unchanged.
