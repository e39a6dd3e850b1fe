# T2: a migration waited 5 minutes for changes that could not arrive

**Found by** the tester of the console (its own change), and by reading (destroyed changes).

**Cause.** The head office read its version vector after the migration had saved discarded values, which other offices apply only
after the migration. For changes that were lost with a disk, only the timeout ended the wait.

**Fix.** The vector is read between the script and the migration's own writes. After 10 s without progress, an office runs the
probe of `LossDetector`, and then awaits only what some active office has. The timeout remains for a probe that an offline office
keeps from finishing.

**Rejected.** The token service's reports need no new wiring, but omit committed changes that are not captured yet.

**Tests.** `DiscardedValuesIT.runsAConstraintWithoutWaitingForTheMigrationsOwnEntries`, `MigrationLossIT`.

**Cost.** Two probes every 10 s from each office whose migration is stalled.
