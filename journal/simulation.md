# A simulation of the production code

## Problem

Release 0.1.0 could lose a committed transaction in a snapshot transfer (`visible-commits.md`), and its simulation passed. That
simulation had its own copy of the link protocol, the log and the applier. A commit was durable, visible and decodable in one step,
and no write was ever lost. So it checked the design, under an assumption that PostgreSQL does not meet.

## Options

Only the last was built, so there are no numbers for the others.

| Option | Assessment |
|---|---|
| A fake JDBC driver | It changes no production code, but must interpret the SQL |
| The production threads under a deterministic scheduler | It would cover the thread loops, but needs control of each lock, queue and sleep |
| Narrow interfaces, and a method for one step of each loop | Chosen. The SQL and the loops stay outside, so the fakes need a contract |

The interfaces are `SegmentStore`, `LogAppender`, `SnapshotStore`, `SnapshotSource`, `SnapshotTarget`, `ResumptionStore`, `TaskStarter`
and Guava's `Ticker`. Faults are planted in the fakes, so production code has no switch for them. `StorageContract` covers the first three
and `ResumptionStore`. It does not cover the rows that a snapshot reads or writes.

Production thresholds are too large for a few rows. A simulated large transaction therefore states 2,000 or 5,000,000 rows and stores
a few, and a chunk has 48 bytes. `Trace` fails a test if the schedules stop reaching a rare path, such as a resumed payload.

## Fixed bugs, put back one at a time

Each is one edit of a production class, with no fault planted, on the default 600 seeds. To repeat it, `git apply` a patch from
[experiments/restored-bugs](experiments/restored-bugs) and run `mvn test -Dtest=SimulationTest#allPromisesHold`.

| Bug and its fix | Edit | Failing seeds | First | Checker |
|---|---|---|---|---|
| A commit is logged before it is visible (0ef5a28) | `VisibilityQueue.takeVisible` ignores `isVisible` | 206 | 0 | `NO_FALSE_CLAIM` |
| A parent confirms what a crash can lose (a53e0bb) | `ProgressReporter` uses `applied().get()` for `getFlushedApplied()` | 100 | 6 | `DURABLE_CONFIRMATION` |
| Tokens resume on the report of a neighbor whose disk is old too (81e9951) | `RecoveryScope` follows only the office's own links | 10 | 8 | `TOKEN_SUSPENSION` |

With the four checkers that notice it early turned off, the first bug still ends in a change that is missing for good (`NO_LOSS`) in 21 seeds.

## New bugs that it found

| Bug | Frequency | Fix | Test |
|---|---|---|---|
| The chunks of a snapshot that arrived a second time were deleted, and its merge was retried forever | 3 of 3,000 seeds | The merger gives up, and the next offer sends it again | None: the simulation models that decision |
| A restored office resumed its tokens without a change that had left only in a snapshot | 1 of 3,000 | The continuity proof and the recovery reports count sent and unmerged snapshots | `RecoveryScenarioTest` |
| An office resumed its tokens while the last copy of its own change was in its log, unapplied | Once, in an interrupted run of 21,000 | `Suspension` also waits for its own log | `RecoveryScenarioTest` |
| A restored head office got its old merge back before the loser that it had resolved, and the next total omitted that movement | Once in the same run | `MergeBarrier` | Seed 320 |

The three token fixes were each removed in turn, and `RecoveryScenarioTest` failed each time.

## What failed

- All 200 first seeds failed, because the simulated tables shared one schema version ID, from which the codec takes the table.
- One task of one office per step finds races, but builds few long histories of a row. Five planted faults were not caught in 300 seeds.
  `Schedule` now also runs whole rounds.
- A wrong total is repaired by the next merge, so a check at the end saw only the last one. The merge schedule now heals ten times. Merging while
  suspended still took 145 s to catch, until that schedule also restored the head office often: 4 of 300 seeds.
- Two reported losses were faults of the test for silence. A session that skips covered segments sends no frame, and a report can wait for a long round trip.
- Two reported token violations were changes that only a backup had when the office resumed. No protocol can wait for those, so the checker exempts them.
