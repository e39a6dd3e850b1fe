# Tests that fail only now and then

CI runs about 1,660 integration tests once, and four of five submissions were refused for one such test. This is a search for the next ones.

## Method

The diff of the integration tests since 0.4.0 was read, and the suspicious tests were compared with the product's code. The newest classes then ran on five shared cores, at a load average of 100 to 175, in up to three ways.
The delays were temporary patches of `TaskGroup` and `TestCluster`.

| Run | Finds a test that assumes | Failures |
|---|---|---|
| Unchanged | A speed | None in 38 classes |
| 3 s more between the runs of each periodic task with an interval of 200 ms or more, except routing, RPC inquiries and pool expiry | That a job has run | Two in 38 classes, both in `NetworkInvitationIT` |
| 10 s after each cut, 6 s before each command, 3 s after each kill | That a job has not run | None in 19 classes |

Each class ran once in each way, some only with their new methods. That cannot show a race with a narrow window.

## Findings

### A relaxed check was restored minutes late

`CheckRelaxer` paused for 50 times the duration of its whole pass, without a limit. The pass includes its catalog queries and each successful restoration.
So one pass of 2.4 s on an overloaded machine would exceed the timeout of `LateViolationIT.waitUntilRestored`. For a user, a validation of one minute delayed the
other checks' restoration by 50 minutes. It was found by listing each pause that is a multiple of a measured duration, as in [Y3](bug-Y3-constraint-monitor-pause.md), and has not failed in CI.

Now only a scan that finds a violating row counts, because only that work is repeated, and the pause is at most 10 minutes.
`ConstraintMonitorIT.restoresACheckSoonAfterASlowRestoration` timed out before the fix.

### A join right after its invitation was refused

With 3 s added to each periodic task, `NetworkInvitationIT` failed with "joined is not a member of the network". The head office checked a new office's name against its cached topology,
which follows the database by 200 ms or more. The test redeems the invitation in its own JVM, right after the command has ended. A user's `join` needed a stalled agent to meet this.

The head office now reads an office that its cache lacks from the database, as it already did for an invitation. The test then passed with the delay.
A new test that invited and joined five offices without any pause passed also without the fix on starved cores, so it was dropped. No test fails reliably without this fix.

### A test started before the releases were known

With the same delay, `NetworkInvitationIT` first failed with "fallbacks need release 0.4.0 at every office". A periodic exchange stores the offices' releases.
Until then, an office also refuses the features of format 5 and creates no history marker. Some classes waited for it, and most did not. Now `TestCluster.start` does.

### A first copy waited after each relaxed check

The last test of `LateViolationIT` took 72 and 111 s in two full runs. Its rebuilt depot needs one attempt for each of six relaxed checks, and waited up to 23 s between two attempts.
Together they took 69 s of one wait's 120 s. Commit d4981364, made for another reason, ends that delay when the catalog changes.

## Suspicions that were wrong

| Suspicion | Result |
|---|---|
| `SecondWriterIT`: after 15 s the cut link closes, and the hub's link record resumes its tokens | It passed with a pause of 17 s. A copied directory loses that record |
| `InterleavedBacklogIT`, `ApplicationConflictIT`: autovacuum changes the plan whose reads they count | Both passed after `VACUUM ANALYZE` |
| `ManyPartitionsIT` sees the applier's locks only in its first attempt | It passed with a pause of 15 s |
| `SetAsideIT` takes the previous test's failure in a cut office's last report for its own | It passed with the delays after cuts |
| The fault test rejects a token timeout whose text it does not know | Each text of `acquire_token` has a pattern |
| `DuplicateLoserIT`, `FormerDatabaseIT`, `FailoverBenchIT`, `RpcRepetitionTest` and the console tests assert before a background step | By their code, that step precedes the awaited state |

## Remaining risks

None of these has failed.

- `OutdatedTreeIT.keepsSavedRowUntilTheChildHasDeliveredItsEarlierOne` waits 29 s and then 60 s for a moved depot. The likely cause is that the old parent is also its fallback, so the failback delay applies and doubles. A further doubling would exceed the timeout.
- These pauses are multiples of a measured duration, so one long stall can delay a waiting test: anti-entropy's budget (40 times, in `AntiEntropyIT`), the scan for local orphans (50 times, in `OrphanIT` and `MigrationEvictionIT`), and a failed migration's retry (10 times, without a limit).
- `ExchangeBesideReplayIT` fails if its exchange is delayed for 45 s, because the agent then merges in place. On two cores shared with three other clusters, it passed after a wait of 84 s.
- `LostRetirementIT` expects the open part of H9 in its variant with a snapshot: a retired office's late edit stays in the table.
