# H13: a staging copy of an older release's backup deleted production rows

**Found by** the tester of the documented limits. The copy replicated in place of its offline office.

**Cause.** The location check skipped a database without a recorded location. Releases 0.2.0 and 0.3.0 store only a hash of the host name, the directory, the port and two OIDs. `copy-location.md` had
concluded that this cannot tell a copy from a dump that is restored in place, because that changes the OIDs.

**Fix.** The name of the replication slot has both earlier OIDs, and a dump keeps that name. `LocationHash` recomputes the hash with them, for each port. If none matches, the host name or the directory
differs, and the agent halts. A container that still has its slot is exempt, because an upgrade usually gives it a new host name.

**Rejected.** Halting each copied database without a location, as the report suggested. It would also halt each restore of an old backup in place.

**Test.** `RestoredCopyIT.copyYieldsToTheOfficeUntilItIsRecovered`. The restores in `UpgradeIT` and `RestoredDumpUpgradeIT` must still start.

**Cost.** Up to 131,070 hashes, at the first start after an upgrade from those releases. Moving the directory and restarting the database in that same upgrade needs `office recover`.

**Remainder.** Release 0.1.0 records no such hash. A copy with the original's host name and path cannot be told from a reboot, as `copy-location.md` shows.
