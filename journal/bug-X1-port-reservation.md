# X1: a local cluster failed with "Address already in use"

- **Found by** the testers of release 0.2.0, in about one of 200 concurrent starts.
- **Cause.** `PortRange.tryReservePorts` bound each port of a block to see whether it was free, and only then tried the
  block's lock. While it held a port that another process had reserved, that process's server could not bind it.
- **Fix.** The lock comes first, and is released if a port is in use. Releases 0.1.0 and 0.2.0 still search in the old
  order, so the upgrade tests reserve the ports themselves and pass `--base-port`.
- **Test.** `PortRangeTest.searchNeverBindsAReservedPort` binds a reserved port while another thread searches. Without the
  fix it failed within 0.2 s.
- **Cost.** None.

## A second cause: two lock files

The lock file was in `java.io.tmpdir`. `bin/run-tests` gives the test JVMs their own temporary directory, but the commands that they start keep
`/tmp`. So `cluster up` and `cluster add` searched the same ports without seeing the tests' reservations. It was found by reading, after two lock
files had appeared in one run. The file is now always in `/tmp`, and each fault test reserves its ports for its whole run.
`PortRangeTest.reservationHoldsForAProcessWithAnotherTemporaryDirectory` fails without the fix.
