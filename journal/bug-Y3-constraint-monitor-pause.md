# Y3: the constraint monitor paused without a limit

**Found by** a tester of overload, and by CI: `ConstraintIT.checksLargeRowsInBoundedMemory` failed with "it has no backlog of its own, and waits for changes that are in transit".

**How it showed.** An agent was stopped for 40 s while its monitor examined 500 evicted rows. Two minutes after the next edit, an evicted row had still not returned there, and `status` said OK.

**Cause.** The monitor slept four times as long as its last pass had taken by the wall clock. Only that thread returns evicted rows and reports orphans, and `wait` needs its next pass.
On an overloaded machine, a slow pass therefore cost five times its duration. The scan of local tables had the same mistake, with a factor of 50.
The CI scenario also sent each row of 1 MB from the server to the agent and back, twice, only to probe a deferrable index.

**Fix.** The pause lasts at most 10 s, and ends when a probe waits for applied changes that are not checked. The pause between local scans lasts at most 10 minutes.
`Colliders.findCollidingKeys` probes the index with the stored row, so no value leaves the server.

**Cost.** With so many open violations that a pass takes over 2.5 s, the monitor can use more than a fifth of a core.

**Test.** `ConstraintMonitorIT` lets a trigger delay one pass by 33 s. Without the fix, the next evicted row was still missing after 2 minutes.
`checksLargeRowsInBoundedMemory` took 72 s before and 52 s after, in one run each, side by side at a load average above 100.

## Each pass read every open violation

**Fix.** With over 1,000 open violations, `AffectedViolations` reads the keys of the changes since the last pass from the log. The pass examines the orphans with those keys or with
such a parent, and the evictions of the changed tables. Evictions and returns are not logged, so a changed table's evicted keys count as changed too.
If the log lacks a change, or has more keys than there are violations, the pass examines all. So does one pass every 10 minutes, for rows that a repair has changed.

**Open.** A change examines all evictions of its table. Selecting them by key needs an index from each collider to its evicted rows, which apply transactions would have to maintain,
and would miss a new collider under a second unique index. That was not built.

**Test.** `AffectedViolationsIT` clears a column of two unaffected entries, which any examination restores. Its other tests cover each way in which an orphan ends.

**Measured.** Two offices had 30,000 orphans. After the insert of one unrelated parent, `rowship wait` took 4.1 to 5.1 s before and 0.7 to 1.0 s after, with the command's start.
That is four inserts in one run each, not alternated, at a load average above 100. After each of ten rounds of random offline edits beside those orphans, both offices listed exactly the true orphans.
