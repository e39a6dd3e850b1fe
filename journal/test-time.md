# Test time

**Problem.** The test command took 33 minutes on 32 cores, and failed now and then. Nobody had recorded where the time went.

**Wrong guess.** A review expected that each class would need half the work, through an injected clock and a shared server. Measuring first showed
that most of the time was spent waiting: ten forks, each commit of about 50 servers waiting for one disk, and phases that ran one after the other.

| Change | Measured |
|---|---|
| Clusters on a memory file system, and 28 forks instead of 10 | The integration tests took 11 minutes, with the CPU saturated and other work beside them. The two were not timed apart |
| The 74 known-issue cases leave the test command | Not timed. They accepted both outcomes, so they could not fail |
| Lint and unit tests run beside the clusters, in a second build | Not timed alone |
| The longest classes start first | Not timed alone. The longest took 385 s under load, which would otherwise be the tail |
| Agents and commands use the launcher's class-data archive, and compile less | Not timed alone |
| `waitUntilValue` keeps one connection | Not timed alone |

In that run, agents took 14 of 32 cores, and their database sessions 4. An agent's start cost about 4 CPU seconds, of which the C1 compiler took one.
Beyond that the profile was flat. 28 forks gave a load average of 150, so the default is 20 for 32 cores.

With all of these, and about 110 more integration tests, `.ci/run` took 9 minutes 57 s in one run, beside a fault test on 4 of the cores.

**Not built:** one injected clock, and a shared server for tests that need only SQL. The suite is bound by CPU now, and a test that waits for a timeout
uses little. Sharing a server would save about one cluster start for each class.

## Flaky tests

- **`ClockStepIT.cancelsOnlyTheCallsFromBeforeTheStep`.** The test moves a request's expiry into the future. A waiting call renews that expiry once a second,
  and overwrote the test's value if it had read the row just before. The renewal now requires the value that it read. The test holds its update open until the
  renewal waits for it, and so fails every time without the fix.
- **`TokenRecoveryIT.rebuiltOfficeGetsItsTokensBack`.** A token call that the agent had not taken within a second read the table, which is refused before the
  first copy. It now waits. The test cuts the link to force that order.
- **Ports.** A JVM kept its reservations until it ended. With the short classes last, no 161 consecutive ports were left for 40 offices. Destroying a cluster
  now releases them.

A longer temporary directory broke Chromium, whose socket path must fit 108 bytes. A build directory that does not end in `target` made ArchUnit take
the tests for product code.

`SnapshotBackfillIT` compares the offices' recorded table definitions, in which one list came from a `UNION` without an order. It is now sorted.

## A failure that only CI showed

One CI run failed in the cluster tests, and its output ended with the passing lint log, so the test is unknown. `bin/run-tests` now ends with the failures.
The search found these:

- **Ports.** The tests used [two lock files](bug-X1-port-reservation.md#a-second-cause-two-lock-files).
- **Shared memory.** A killed server whose directory was then deleted left its System V segment. A machine had 260 of the allowed 4,096 after one run and half an
  hour of other tests. A kill now removes it.
- **`ManyIncarnationsIT`** waited for a background comparison as its precondition, and timed out at a load average of 240. The likely cause is the time
  budget, which pauses 40 times as long as each step took. The test now requests an urgent comparison, which has no budget.
- **`MarkerIT.keepsBothHistoriesOfARolledBackHub`** failed in four of five loaded runs, by a lasting divergence after a dispute. It is the likeliest cause.
- **`TortureIT`** failed twice because `rowship upgrade` gave up after 15 s, while the agent's upgrade took 18 and 22 s. The command could not tell an
  upgrade from an agent of an earlier release, since both hold the same lock. An upgrade now takes a second lock, and the command waits while that is held.
- **`MergeExclusionIT`** waited for the agent to close a cut link because of a retirement. Once, the link's timeout of 15 s closed it first. The test now
  restarts the agent.
- **`AntiEntropyIT`** ran `wait` after the hub's first repair. Its last repair came a minute later, so the depot's comparison was not expedited, and
  exceeded the timeout. Waiting for all four repairs timed out too. After the first, the test now makes the head office's comparison urgent.
  Three of its tests still depend on the time budget, which is what they test.
- **`ConstraintIT.checksLargeRowsInBoundedMemory`** replicates 400 MB. It took 89 and 95 s under load, and once exceeded its 2 minutes; the offices then converged.
  It is unchanged.
- **A changed exit code** of `table add --dry-run` broke two tests and the Django command, which had relied on it.
- **`RouteDisplayIT`** waited for one hub's fallback, and then asserted on both. Found by reading.
- **`AlertRulesIT`** was always skipped, because conda-forge's Prometheus has no `promtool`. `.ci/run` now unpacks Debian's.

A new `LOCK TABLE` broke `PostgresStorageIT`, which had staged rows outside a transaction, unlike the agent.

The failures above occurred at load averages of 220 to 340, beside other work.

Agents take half of the suite's CPU time, their backends a quarter, and commands and test JVMs most of the rest. No thread pool of an agent has over a sixth of its time,
so no single change would shorten the run much, and none was made.
