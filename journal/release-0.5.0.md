# Release 0.5.0: what was landed, and how it was checked

## The problem

Two large sets of changes had failed CI, so no user had their fixes. They still called themselves format 4, although 0.4.0 was released with that number.
[The upgrade to format 5](upgrade-format-5.md) has what that had broken. They also released new features, which are now [switched off](experiments/unreleased/README.md).
The console still folds its overview above 50 offices, because that has no switch.

Before any new fix, those changes passed the cases of H1, H4 and E4, and one case each of J1, E9, E11 and V2. All other cases of the known bugs failed.

## CI

| Cause of a failure | Evidence | Change |
|---|---|---|
| `ConstraintIT.checksLargeRowsInBoundedMemory` timed out | It printed the message of Y3 | [The monitor's pause has a limit](bug-Y3-constraint-monitor-pause.md) |
| 20 clusters at once overloaded 32 cores | A cluster keeps 2 to 3 cores busy, and the median load average was 93 | 12 run at once. The old number is the stress test |
| `PartitionExpiryIT.refusesWhatCannotExpire` | It expected a hint at an unreleased command | It expects the released messages |
| `MembershipIT.keepsLateEditsOfRetiredOfficeInConflictLog` | It expected the false conflict of H17 | It expects no such loser, and the row's last value |
| `HubRollbackIT`, once in the stress test | Ten losers were listed twice | [The merger withdraws a second copy](bug-N8-disputed-edit-listed-twice.md) |
| `HubRollbackIT`, once more | An edit from before the snapshot was listed as a conflict that had resolved itself | The test waits until the hub has stored that edit's acknowledgement |

The second failure of `HubRollbackIT` repeats if the hub's marks are rewound before its snapshot. The marker then names that edit too, and no sample proves it. The manual allows such a conflict,
but it is a false one, so it is part of the known issue V2. Why the marker's own sample of the edit is not matched was not traced.

The run that found the two outdated expectations had a load average of 130 to 220, and no timeout among 1,612 integration tests. The stress test took 19 minutes, and had that one failure among 1,638.

**Why the suite grew from 13 to 22 minutes is only partly traced.** It gained over 20 integration test classes and 200 unit tests, and its simulations run beside the clusters. The benchmark below used no more CPU time than with 0.4.0.

## The regression cases of earlier releases

280 of 290 passed, shortly before the fix of N8. Six of the others fail with 0.4.0 too. One had a port collision and one missed its race, and both passed by themselves. Two no longer reach their trigger, and need a replacement:

- `status_migration_detail` waits for a unique index to fail at an office. The duplicate is now evicted, so the migration succeeds.
- `lost_migration_invited_office` and its control cut one direction of a link, so that a hub misses a second migration. The hub now gets it 3 s later.

## The cost of the changes

Three offices on an otherwise idle machine of 32 cores, with 0.4.0 and 0a90a2f6 in turn. Each run ended with right copies.

```sh
rowship bench --offices 3 --rows 2600000 --backlog-rows 2000000 --missed-rows 0 --conflict-share 0 --transaction-rows 100 --rate 3000 --delay-ms 8
```

| | 0.4.0 | 0a90a2f6 |
|---|---|---|
| Catch-up, s | 13.1 / 23.1 / 14.1 | 26.7 / 13.7 / 18.8 |
| Live p99 meanwhile, ms | 227 / 440 / 237 | 215 / 253 / 422 |
| Local commit p99 meanwhile at the median office, ms | 71 / 39 / 134 | 60 / 12 / 25 |
| CPU time of the whole run, s | 1,091 / 1,260 / 979 | 1,024 / 1,015 / 1,138 |
| Time that its cores waited for the host, s | 1 / 761 / 1 | 1 / 71 / 165 |

The catch-up of 26.7 s had no such waits, so it is a real slowdown. The suspect is the backlog's throttle, which trades catch-up time for commit latency. That was not tested.

## What the fixes' testers found

Each fix got a tester who had not written it. Four of them found 15 faults in the fixes, and 14 of those were regressions. The files of the bugs describe them.
The repairs of those faults had no further tester. Nor had the fixes of H9 and H13.

A reviewer who had written none of it read each changed test, the changes of CI, and the fault test's checker. The checker is at least as strict as in 0.4.0, also for L344.
Four tests had become weaker with the end of the automatic set-aside, and the fault tests with seeds 1 and 4 had been dropped. Both are restored, except a migration that also rebuilds the head office's own objects, and a violating row at an office that stays on 0.3.0.

A wrong guess: the first full test run was started beside eight other workers, to find races early. It slowed everyone, and was stopped without a finding.

## The second attempt

CI refused 827bc112 for [one test in 1,656](bug-N9-partial-office-keeps-other-channels.md), so format 5 was still free to change. Three new testers then filed 21 finds. Two were silent losses of 827bc112's own fix of H9, which had had no tester.
One of them wrote replacements of the two regression cases above. The product passes both, and release 0.1.0 fails both with the original symptoms.

Three offices on 32 idle cores, with 0.4.0 and f1ed6e80 in turn: the command above with half the rows, and `rowship bench writes --transactions 500 --rows 50000`. Each run ended with right copies.

| | 0.4.0 | f1ed6e80 |
|---|---|---|
| Catch-up of a million changes, s | 8.5 / 9.9 / 7.7 | 16.8 / 10.5 / 8.5 |
| Live p99 meanwhile, ms | 277 / 314 / 231 | 190 / 186 / 188 |
| Local commit p99 meanwhile, ms | 78 / 28 / 17 | 89 / 74 / 24 |
| Single updates, percent of a plain table's rate | 67 / 68 / 77 | 48 / 64 / 69 |
| Bulk updates, the same | 34 / 30 / 34 | 32 / 35 / 51 |

On many cores the catch-up is again slower than with 0.4.0, and slowest where commits were slow. That fits the backlog's throttle, which then uses a third of the connections, but it is still not tested. [On 40 hosts of 4 cores](where-the-time-goes.md), it is no slower.

Three more testers then read and ran the new fixes, and filed 14 finds. Two were the same, and nine of the 13 were regressions. The worst filled the head office's disk in `table remove`, lost a backfill after a resumed memory snapshot,
and deleted a distinct row because of a column's name. The last two rules were withdrawn. N14 and N29 are listed instead of repaired, and the last three repairs had no further tester.

A reviewer checked each changed test up to 0311af69. One is weaker: `LostRetirementIT` now expects that a late edit stays if a snapshot carries it behind other missed edits, because undoing it had erased valid edits. That is part of H9.
The cases of Y2, Y8, Y9, Y11 and T1 became tests that count work, so no test in the repository times them any more.

The first full run, of f1ed6e80, had a load average of about 140 and took 38 minutes. All integration tests passed. The fingerprint's test failed, because it had been recorded before a rebase.
The second, of 901e0810, passed the linters and all unit and integration tests. Its last phase failed, because H11's line in `known_issues/cases.txt` named a case that had not been added.
