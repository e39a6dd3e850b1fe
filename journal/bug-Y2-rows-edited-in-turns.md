# Y2: replay was quadratic if offices edited the same rows in turns

**Found by** the tester of overload. Two offices updated 500 rows in turns while a depot was offline. 900,000 changes missed the 2 minutes,
and 2.85 million exhausted the depot's heap.

**Cause.** One channel got ahead of the other. Each of its edits then left a missing base and an unreported loser, and each later batch read all
of both for its rows.

**Fix.** There are two parts, because a channel must still overtake one that is blocked or has not arrived.

1. A merge reads the missing bases that its changes name, the highest other one of each row, and the unreported losers at or above that version.
   Two indexes end in `version` for this.
2. The scheduler applies such backlogs [in causal order](interleaved-backlogs.md), which has the measurements.

**Tests.** `InterleavedBacklogIT` counts the index entries that a merge reads. `CausalBatcherTest` counts the edits that overtake their bases.

**Cost.** One more index on `rowship.missing_base`, and one more statement for each group of rows in the slow path.
