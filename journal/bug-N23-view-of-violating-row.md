# N23: a materialized view over a violating row blocked the migration

**Found by** the tester of clients. A depot had weight 0, and the script added `CHECK (weight > 0)` and a view of `price / weight`. The depot received no later change, and `conflict set-aside` found no row.

**Cause.** The script runs without the violating rows, and its views are refreshed once those are back. That refresh failed each time.

**Fix.** A view whose refresh fails for the office's rows becomes unpopulated, with the views that read it. A query of it then fails with PostgreSQL's own advice to refresh it.

**Rejected.** Keeping the view as the script filled it. It would silently lack rows, even all of a table that was copied whole.

**Test.** `MigrationEvictionIT.leavesAViewUnpopulatedWhoseQueryFailsForAViolatingRow`.

**Open, by reading.** A view that fails for a row which violates no constraint fails in the script itself. That office waits until the row is corrected.
