# C280: a restored hub's `table add` waited for its connected parent indefinitely

**Found by** the tester of the second fix of L101, which had caused it.

**Cause.** The migration waited for the hub's own changes from the parent. The parent's snapshot offer was refused while the child's
snapshot was unmerged, and that merge needed the migration.

**Fix.** If a neighbor states own changes that the office lacks, any neighbor's transfer ends the wait, and the rows are set aside.

**Test.** `RestoredHubTableAddIT.hubSetsRowsAsideForTheSnapshotOfItsDepot`.

**Cost.** Such an office needs `office adopt` even if it never published its rows.
