# L50: an office got the cascade triggers of 0.2.0 from a head office of that release

**Found by** reading. Those triggers fail after a rename, and delete local rows whose parent returns (`bug-L2-internal-writes.md`).

**Cause.** Only the upgrade replaced them. A later join restores them from the head office's schema, and a fix script that the head
office issues as a migration creates them.

**Fix.** A join and each migration end with the same replacement as the upgrade.

**Tests.** `SetupIT.joinReplacesACascadeTriggerOfAnEarlierRelease`, and one in `CascadeUpgradeIT`.

**Cost.** One catalog query for each migration.
