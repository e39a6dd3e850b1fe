# Row subsets

A depot with a subscription holds only the rows whose scope columns have one of its values. Three restrictions keep the protocol: the scope is
in the primary key, only offices without children are partial, and a subscription never changes. Each key then runs the existing protocol on
the tree of its holders.

## Storage

| Question | Choice | Rejected |
|---|---|---|
| Where the subscription is | The replicated table `office_subscription`, and `local_subscription` for the triggers | A column of `office`: a 0.3.0 peer could not apply its rows |
| How a scope is stored | As indexes into the key, also for a removed table | Column names: a rename would change them, and the filter reads only keys |
| A delete of a shared row that a scoped table references | A catalog query in the trigger, only at partial offices | Generated SQL: each new foreign key would have to regenerate the other table's triggers |
| A warning without `UNIQUE (id)` | None. Equal deletes of two reroutes now stay an open conflict (tested with the index only) | |

## Shipping

- A hub indexes the scope values of a segment once, in a cache of 16 MB. Each partial link then selects changes from that index.
- A segment without held changes joins its counters to the channel's next one, or goes after 1 s. The mark stays behind those counters.
- A large transaction is filtered as a stream. Its ID is a hash of the original's ID, the release and the subscription, so a transfer resumes.
- A dropped change would look like a closed gap, and halt a healthy hub as rolled back. So a filtered segment has a field with the original's sample.
- A partial office's vector is a `PartialVersionVector` wherever another office decides on it. Inside one office it is an ordinary vector: a
  second type there would have touched 60 files, in which no two offices' vectors meet.

## What the simulation found

The design's model had atomic snapshots and probes. With the production code, 36 of the first 400 seeds failed.

| Failure | Change |
|---|---|
| A depot's snapshot arrived when the parent had logged, but not applied, the other offices' changes. It showed parts of transactions | The header waits until the parent has applied them |
| That wait never ended if the parent lost those changes, and the parent took no other snapshot | The depot closes the link |
| A parent without rows cannot judge a partial child's claims | It refuses such a child until it has its first copy |
| A rolled-back hub chose the depot that had halted it as the source of its first copy | It chooses a full neighbor |
| A full office waited for a depot's disputed changes, whose snapshot waited for that office | The depot's link closes instead |
| Two depots waited for each other in the same way, for 5 minutes (2 of 3,000 seeds) | Both links stay open, and reconnect to compare once the changes are logged |
| Closing the counters left a missing base at the head office (1 of 3,000) | Closing merges those rows like a snapshot that omits them |

A planted fault in rule 6 (merge only held keys) was not caught, because anti-entropy restores the rows. A unit test covers that rule.

After these changes, 2 of 3,000 seeds fail. Both lose an edit after a memory rollback together with another office's restore:

- Seed 1054: a partial child halts the hub, which takes its first copy from the restored head office. That has the second history.
- Seed 1324: two further offices had been rebuilt, so they had no samples. The cause was not isolated; the manual lists such cases for full networks too.

The simulation does not empty a full office during the rollback of a partial office's parent, because that parent might then find no first copy. [Markers](bug-L20-compound-faults.md#markers-the-landed-version) have since closed these losses, and the simulation includes that combination.

## Row recovery

The design let each depot probe all offices. The head office asks in rounds instead, because it must ask everyone anyway before it closes the
counters, and 400 depots would send 400 probes each. A counter is lost if a depot has it in one round, and nobody can deliver it in that round and
the next. Two rounds are needed because a change can move between two offices while one round runs.

Two depots can recover an ancestor and its descendant, and the order of the merges decides whether the ancestor is logged. So a recovery requests
an anti-entropy comparison at once.

Wrong guess: that a closed counter's change is gone. A retired hub can return with the rows that its depots did not hold, and its late edits were skipped as
known. The replicated table `closed_change` now names those counters. The first fix passed a test with an insert and still lost an update: the merger
withdrew its conflict as a second copy of a known change.

A partial office also admitted retired offices, and stored their late edits unfiltered. It now refuses them.

## Fault test

Each run took 150 s at about 300 edits a second, on 4 cores of a host with a load average of about 200. Failover was on. None had a violation.

| Seed | Offices, of which partial | Faults | Edits of the scoped table | Row recoveries |
|---|---|---|---|---|
| 2 | 5, 2 | Restores, wipes, kills, cuts, expired logs, a move, a migration | 22,079 | 0 |
| 298 | 5, 2 | Restores, wipes, kills, cuts, expired logs | 21,084 | 1 |
| 231 | 5, 2 | The same, with shared labels | 16,571 | 2 |
| 5 | 7, 3 | The default kinds, with shared labels | 24,373 | 0 |

The seeds 298 and 231 were chosen because their plans destroy a hub's disk behind a cut link while its depot survives.

## Why subsets were first held back

They stayed behind a switch, because the simulation still lost an edit in a case that is specific to subsets, and no fault run started with an upgrade.
A patch deleted the switch, and had the guide and the manual's other changes. It was landed by mistake as 7bedf99a, and reverted.
[subset-benchmark.md](subset-benchmark.md) has the goals that are missed.

What remained then:

1. The simulation loses an edit in 2 of 3,000 seeds (1054 and 1324), after a memory rollback and the restore of another office. Seed 1054 is specific to subsets. The omitted double fault above is not fixed either.
2. The missed goals, and a measurement that full replication is no slower.
3. No fault run starts with a rolling upgrade and then switches subsets on, or combines subsets with a promotion. `TortureIT` has no run with partial depots.
4. The fault test does not check atomic visibility of scoped rows at a depot (the simulation does). After a row recovery it only compares a lost disk's scoped rows between offices.
5. No planted fault for rule 4 or rule 6 (anti-entropy heals the latter; `RecoveredChangesTest` covers it). Rule 4's retention was checked once by a temporary test with a sleep, and has no permanent one.
6. A first copy and `verify` scan the parent's scoped tables once for each partial depot; verify does so sequentially. An anti-entropy range of a small depot can make the parent scan a large range.
7. Generated columns are not compared on partial links. A repair needs a second run for partial offices if the full ones differed.
8. A promotion that is cancelled after its candidate has closed counters leaves the old head office's unheld rows to anti-entropy.
9. Row recovery ends only when every active office answers. Suspended tokens wait for that end (the design: only for step 2).
10. A returning retired office also hands over changes that a recovered row had replaced, so those can be false conflicts.
11. `SubsetIT` (8 tests), `RowRecoveryIT` and `SubsetMembershipIT` took 170, 100 and 93 s under load; not timed on an idle host.

A review also read that `Promotions.applyToTopology` drops the subscription of an office that `--without` names. That was not followed up.

## The release

| Item above | Outcome |
|---|---|
| 1 | Fixed by history markers. The generator excludes no fault combination any more |
| 2 | See [subset-benchmark.md](subset-benchmark.md). The speed of full replication was not compared with and without the subset code |
| 3 | `--partial-depots` now combines with `--upgrade-from`, `--failovers`, `--promote` and the new `--retire`. The depots join by `cluster add` after the upgrade |
| 5 | `SubsetIT` checks rule 4's retention. Rules 4 and 6 still have no planted fault |
| 6 | Waiting first copies share one scan. `verify` and anti-entropy still read for each depot |
| 7 | Generated columns are compared. A constant had replaced their hash, to hide evictions that differ between the offices. Ignoring the hash of only the evicted rows was less code |
| 4, 8, 9, 10, and the second repair run | Open |
| The subscription of a `--without` office | It was already kept. `PromotionsTest` now checks that |

The acceptance case `reroutes` had been judged outdated, which was wrong: [one conflict](change-kinds.md#one-conflict-for-two-colliding-key-changes) for two reroutes is
the better behavior, and the case passes unchanged.

The combined run had 6 offices, of which 2 partial, at about 120 edits/s on 4 busy cores: `--seed 1 --upgrade-from ... --failovers --promote hub-1 --retire hub-2`.

| Attempt | Result |
|---|---|
| With 7 offices | Hung by a fault of the test: the retirement stopped a hub whose answer the promotion still needed |
| First | 14,014 edits of the scoped table, 1 row recovery, 9 uplink switches. One violation: the old head office's late edits did not arrive |
| After the fix | 13,800 such edits, 1 row recovery, 10 switches, no violation |

That violation needs two retired offices, and no subset. `hub-2` was retired with `--refuse-late-edits`, so its own tree never showed that. It admitted the old head office for its
late edits, which then stopped looking for the network. They arrived only when `hub-2`'s were accepted too. An office that a member has refused as retired now admits no late edits.
If the old head office dials it before that refusal, it can still keep dialing that hub; this was not tested.
