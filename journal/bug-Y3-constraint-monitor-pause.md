# Y3: the constraint monitor paused without a limit

**Found by** a tester of overload, and by CI: `ConstraintIT.checksLargeRowsInBoundedMemory` failed with "it has no backlog of its own, and waits for changes that are in transit".

**How it showed.** An agent was stopped for 40 s while its monitor examined 500 evicted rows. Two minutes after the next edit, an evicted row had still not returned there, and `status` said OK.

**Cause.** The monitor slept four times as long as its last pass had taken by the wall clock. Only that thread returns evicted rows and reports orphans, and `wait` needs its next pass.
On an overloaded machine, a slow pass therefore cost five times its duration. The scan of local tables had the same mistake, with a factor of 50.
The CI scenario also sent each row of 1 MB from the server to the agent and back, twice, only to probe a deferrable index.

**Fix.** The pause lasts at most 10 s, and ends when a probe waits for applied changes that are not checked. The pause between local scans lasts at most 10 minutes.
`Colliders.findCollidingKeys` probes the index with the stored row, so no value leaves the server.

**Cost.** With so many open violations that a pass takes over 2.5 s, the monitor can use more than a fifth of a core. Each pass still reads every open violation; that part of Y3 is open.

**Test.** `ConstraintMonitorIT` lets a trigger delay one pass by 33 s. Without the fix, the next evicted row was still missing after 2 minutes.
`checksLargeRowsInBoundedMemory` took 72 s before and 52 s after, in one run each, side by side at a load average above 100.
