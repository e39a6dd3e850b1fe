# W142: `LIKE` copied the standby guard, which blocked `uninstall`

**Found by** the developer who fixed W40, by reading. No release had it.

**Cause.** `INCLUDING STATISTICS` copies the statistics object of `StandbyGuard` into the new table's schema.

**Fix.** W40's removal of copies also covers these. `uninstall --dry-run` has its own query, which still named the copy as an obstacle.

**Test.** `ExchangeIsolationIT.refusesStandbyReaderThatSpansExchangeWithoutLocks`.
