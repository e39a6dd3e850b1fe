# W10: `verify`, `status` and `doctor` missed faults, and reported false ones

**Found by** the testers of operator tools, of histories and of leads.

| Symptom | Cause | Fix |
|---|---|---|
| A difference between correct copies, if a resolution overtook its loser or a second one was in transit | Each office omitted a resolved loser by its own resolution's stamp, and so hid that the key was in transit | While the loser or its resolution is in transit, it also counts as a missing base |
| The same with `resolved_conflict_age = 0` | The loser was deleted, and a resolution does not name its key | `ResolvedLosers` asks each office for the resolutions of the differing losers |
| "All 2 copies are identical", of 3 | The offices were read before the wait for the backlog | They are read again afterwards |
| The schema of an office with 0.1.0 was skipped silently | That release cannot describe its schema | The report says so |
| "Up to date" beside a stalled WAL sender | Only captured changes were measured | A warning if the sender is behind and has not advanced for 20 s |
| Dropped event triggers were "enabled" | Only existing ones were read | They are compared with the installed scripts |

**Rejected.** Keeping a loser until every office has its resolution: one offline office would then delay an erasure everywhere.

**Tests.** `ChangesInTransitIT`, `HiddenFaultIT`, `MixedReleaseIT`.

**Cost.** Two more queries in each health measurement, and one request for each page of differences with losers. Decoding a
transaction for over 20 s also gives the warning.

**A deleted loser in transit.** If every compared office had either deleted a resolved loser or not yet applied it, nothing linked its predecessor
to a change in transit, and the row was reported. A conflict ID is a hash of the key and the change ID. So for a key whose losers differ,
`ResolvedLosers` now asks for the resolution of each change in transit, and one that has a resolution counts as a missing base. The test is
`ChangesInTransitIT.ignoresThePredecessorOfADeletedLoserInTransit`. It costs one more request, only for such keys.

**Remainder.** A table's comparison tries at most 100,000 pairs of a key and a change, and an office before 0.3.0 cannot be asked. Beyond that the row is
still reported, because omitting it could hide a real difference. The case is `deleted_loser_in_transit`, which deletes the loser as retention would.

**The exit code.** An agent of 0.1.0 has no request that describes its schema, and `verify` has no connection to its database. So
`verify` exits with 1 and names the remedy. `UpgradeIT` requires that, and that no row differs. The cost is that `verify` fails until
the last such office is upgraded.

**A slow link.** The tester of the search for losers in transit showed that its single request of 2 MB let the snapshot's lease expire at 128 kbit/s, so
`verify` omitted that office. A request now has up to 2,000 IDs. Only that tester's script checks it.
