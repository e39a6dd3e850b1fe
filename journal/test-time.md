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
