# Fault testing

## Design

The tool in `torture/` was written from the promises and the docs, without the engine's logic. Three choices shaped it:

- A connection is a stream that ends at its first failure, and each transaction advances the stream's row. The final
  rows then decide every unknown outcome, and a snapshot is a small vector instead of a table dump.
- Each edit of a contended row returns the edit that it replaced. The checker builds the edit tree from those answers
  and never reads the engine's bases. The hot keys move every 5 seconds: once a row has forked, nearly every edit is
  concurrent with something, and the check for false conflicts shows little.
- Only `event` has an `ENABLE ALWAYS` trigger, and 2% of the transactions write it. A batch with such a change is applied
  in order, so the parallel path gets only the batches without one.

## Findings

| Finding | Found by | Fix | Test |
|---|---|---|---|
| Two writers on a protected row. A hub and its depot were both restored behind a cut. The depot "caught up" with the equally old hub and resumed a token that the head office was using | Reading the suspension rule against the fault model, then a test | An office states that it is caught up only when it has merged its other neighbors, or has resumed its own tokens. A peer waits for that statement | `AdjacentRestoresIT`, which fails without the fix |
| A base that was destroyed with two disks stayed missing, and hid every later conflict of its row for good | Reading | A loser is reported unless a missing base has a higher version, as only then can it be an ancestor. [Destroyed changes](destroyed-changes.md) has the rest of the fix | `RowHeadsTest` |
| A unique collision rewrote all tables of its batch at each level of the bisection: 7,470 failed statements for 109 open collisions at 5 offices | Seed 0 | Bisecting only the constrained tables gave 940 for 34, at twice the machine load. It was dropped for commit b94bb66, which evicts in sets | `ConstraintIT` |

The first fix costs availability. If a hub and a depot both restart while another neighbor of the hub is offline, the
tokens that rest at the depot stay suspended too, until that neighbor returns or `office vouch` is run. Waiting only
for the path to the head office was rejected: a release or an edit may survive only at a sibling.

## Open

- By reading: a collision whose frontier names destroyed changes blocks its lane for 5 minutes
  (`FrontierWaits.STALL_TIMEOUT`), which is beyond the 2-minute promise. It also needs two lost disks. The timeout is now one minute.
- At 2,700 edits/s on 5 offices without faults, the lag grew to 15 s within 20 s, and 77% of the token requests timed
  out after 1 s behind it. The load average was 76 on 32 cores, so this needs a run on idle machines.
  Seed 8, with the later apply code and a 200,000-row backlog, had a median lag of 0.3 to 1.6 s, and 29% timeouts.

## Runs

One 32-core machine under other load (load average 35 to 150), PostgreSQL 15. A restore or a wipe also counts one or two
kills, and a cut if it happens offline. "Lost" counts transactions whose only known disks were destroyed. Seeds 0 to 5
used the fault plan of commit 34bc365, which has no correlated disk losses.

| Seed | Offices | Seconds | Kill, pause, cut, one-way, slow | Restore, wipe, move | Edits | Token requests | Snapshots | Open conflicts | Lost | Convergence | Violations |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0 | 5 | 21 | 0, 0, 0, 0, 0 | 0, 0, 0 | 56,874 | 2,037 | 187 | 1,596 | 0 | 8.3 s | 0 |
| 1 | 7 | 66 | 6, 2, 3, 1, 1 | 2, 0, 1 | 56,787 | 1,962 | 693 | 910 | 900 | 10.3 s | 0 |
| 2 | 7 | 100 | 16, 4, 7, 4, 2 | 3, 2, 1 | 60,592 | 4,688 | 1,076 | 477 | 737 | 2.4 s | 0 |
| 3 | 9 | 101 | 20, 4, 10, 5, 2 | 5, 2, 1 | 58,245 | 4,379 | 1,355 | 608 | 743 | 1.3 s | 0 |
| 4 | 7 | 121 | 46, 0, 26, 0, 0 | 10, 5, 2 | 70,620 | 4,683 | 1,213 | 866 | 878 | 1.2 s | 0 |
| 5 | 13 | 120 | 36, 9, 20, 8, 4 | 8, 4, 2 | 65,779 | 4,117 | 2,177 | 1,057 | 864 | 0.2 s | 0 |
| 6, before the fixes | 7 | 121 | 55, 0, 12, 0, 0 | 23, 9, 0 | 50,521 | 7,117 | 931 | 196 | 4,262 | 2.0 s | 7 `single_writer`, 7 `no_missing_increment`, 55 `no_false_conflict` |
| 6 | 7 | 119 | 55, 0, 12, 0, 0 | 23, 9, 0 | 57,306 | 7,651 | 1,083 | 234 | 3,888 | 1.3 s | 0 |
| 7 | 9 | 120 | 40, 8, 17, 9, 4 | 10, 5, 3 | 62,888 | 4,061 | 1,423 | 684 | 1,480 | 0.2 s | 0 |
| 8 | 5 | 20 | 0, 0, 0, 0, 0 | 0, 0, 0 | 262,828 | 3,778 | 194 | 1,050 | 0 | 0.4 s | 0 |
| 9 | 9 | 100 | 20, 4, 7, 5, 3 | 5, 3, 2 | 93,051 | 6,274 | 1,364 | 1,301 | 313 | 8.4 s | 0 |
| 10 | 7 | 100 | 27, 0, 7, 0, 0 | 10, 7, 3 | 60,006 | 9,808 | 981 | 518 | 996 | 3.8 s | 0 |

Seeds 1 to 5 missed the second writer, because adjacent offices rarely lost their disks together behind a cut. With
correlated losses, seed 6 (`--faults restore,wipe --fault-gap 6`) found it. In both of its runs the overloaded fault
driver finished about 4 minutes after the workload, so most of those faults met no traffic.

In seed 8 the clients used 21.6 s of CPU time in 20 s, for 3,000 edits/s, the backlog and 188 token requests a second.
## On 40 hosts

Three runs used the same workload and a schedule of 46 faults.

1. **The first broke the 2-minute promise.** Nine offices were still up to 3 million rows behind after 2 minutes, and
   `hub-6` applied about 2,000 rows/s. Its 39 lanes each had a backlog with unique collisions, and each collision waited
   for the other lanes' frontiers. Concatenated segments make those waits cyclic, the cycle rule needed every awaited lane
   to be stalled for a second, and each retry repeated a whole segment. With 13 offices this had never shown.
   Now a cycle among backlogs switches them to evicting without a report, and only constrained and observed tables are
   applied in order. The two changes were not measured apart. With both, the stuck offices drained in about 20 s.
   The price is that a row can be absent for a while when it collides only because one backlog overtook another.
2. The second was up to date within seconds of the last edit, but a host was lost before its final rows were read, so
   it could not be checked.
3. The third had no violation in 2,680,845 edits and 63,786 token requests, and converged in 11.6 s.

A first version of the fix also moved observed changes to the end of a streamed transaction. `ApplyIT` depends on their
order there and hung, so streams keep it.

## After the speed work

The log is now relayed before it is flushed, so the test gained faults of single backends. A killed backend loses
unwritten WAL without a new postmaster, which no other fault does. The two new kinds change each seed's default plan;
`--faults kill,pause,cut,one_way_cut,slow,restore,wipe,move` gives the earlier one.

The checker read the final rows about 15 s after the copies were equal, but a conflict behind a destroyed change is
reported after 20 to 25 s. That could raise a false `conflict_logged`, miss a late false conflict and understate the
convergence time. The last quiet period is now 40 s, and a change during it moves the convergence time.

All runs had 12 cores, shared with each other, and PostgreSQL 15. None had a violation. Seeds 21 and 22 used the short
quiet period. Seed 25 has a low edit rate, so that few commits flush the log before a crash.

| Seed | Commit | Offices | Seconds | Kill, pause, cut, one-way, slow | Restore, wipe, move | Periods of backend kills, terminations | Edits | Token requests | Lost | Convergence |
|---|---|---|---|---|---|---|---|---|---|---|
| 21 | fc36071 | 7 | 91 | 11, 2, 6, 3, 1 | 2, 2, 2 | 0, 0 | 336,126 | 3,396 | 2,171 | 0.4 s |
| 22 | fc36071 | 7 | 90 | 25, 0, 3, 0, 0 | 6, 3, 0 | 0, 0 | 54,591 | 2,998 | 3,081 | 0.1 s |
| 23 | fc36071 | 7 | 90 | 0, 0, 15, 0, 0 | 0, 0, 0 | 9, 11 | 70,421 | 4,493 | 0 | 1.2 s |
| 24 | 0065b41 | 7 | 102 | 16, 5, 7, 3, 2 | 4, 3, 2 | 3, 3 | 404,880 | 4,088 | 830 | 3.6 s |
| 25 | 0065b41 | 5 | 100 | 25, 0, 0, 0, 0 | 0, 0, 0 | 12, 0 | 13,059 | 668 | 0 | 4.0 s |
| 26 | b8afdc6 | 7 | 81 | 18, 0, 2, 0, 0 | 7, 4, 2 | 4, 0 | 248,325 | 3,856 | 450 | 8.1 s |

A loss, a duplicate, a reordering, a second writer and an unlogged conflict were each planted in the record of seed 23,
and each was caught.

The checker does not test when tokens are available: that the holder writes offline, that a restart of only the agent
suspends nothing, or that a token stays for a second. It checks only that every counter is editable after the run.

## On 40 hosts, after the speed work

Each run took 200 s on 40 virtual machines with 4 cores each and 20 ms round trips. The options were
`--edit-rate 3000 --token-rate 500 --backlog-office depot-1 --backlog-rows 3000000`, and that depot was cut off for 137 s.
Both runs of a12915e had 18 kills, 12 pauses, 10 periods of SIGKILL and 10 of SIGTERM to backends, 10 power losses,
8 restores, 6 wipes, 4 cuts, 2 one-way cuts and 4 skewed clocks.

| Seed | Commit | Committed transactions | Lost | Edits | Edits/s | Token requests | Granted | Requests/s | Convergence | Finding |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | a609583 | 158,562 | 404 | 3,317,530 | Not measured | 43,725 | 9,428 | Not measured | Not measured | Six token calls hung |
| 1 | a12915e | 158,838 | 395 | 3,208,238 | 15,886 | 44,009 | 10,614 | 218 | 18.5 s | None |
| 2 | a12915e | 156,924 | 321 | 3,252,374 | 15,465 | 44,631 | 10,775 | 212 | 4.2 s | None |

On a12915e, seeds 1 and 2 had 32,136 and 32,578 token timeouts, 14,614 and 14,800 snapshots, and 14,098 and 14,460 open
conflicts. In seed 2 a clock step delayed one client, so the last edit came at 210 s. Its rates and convergence time count from that.

On a local link of 50 kbit/s, with the depot's agent killed every 20 s, a backlog of 17,600 rows arrived intact in 150 s.

**A backward step of the clock blocked token calls.** When clocks that were 2 or 5 days ahead were reset, six calls with a
1 s timeout stayed in `pg_sleep`, although their tokens were granted. `statement_timeout` did not fire either: both
compare with the wall clock. The calls were cancelled manually after 450 s. The checker then found no violation, but
that run's rates and convergence time are invalid. The checker has no check of a call's duration; the workload hung.

SQL has no monotonic sleep, so the agent now cancels the calls whose requests expire too far in the future. It cancelled
seven in the repeated run of seed 1, and one in seed 2.
Granting `pg_signal_backend` to every agent was rejected, as it would let the agent end
any application's session; `docs/tokens.md` states the limit. Reading the other uses of the clock found two more
cases: an unreported conflict from before the step was not reported until the clock caught up, and a starting agent
slept in `pg_sleep`. `ClockStepIT` covers the calls and the conflict by writing future timestamps.

Open: a call is not cancelled while the agent is down, and the branch for an agent without the privilege has no test.
About three quarters of the token requests of seed 1 timed out, against 38% under the earlier, lighter schedule. The
timeouts were not attributed to single faults.

A loss, a duplicate, a reordering, a second writer and an unlogged conflict were each planted in both records of seed 1,
and each was caught.

## Why token requests time out

The record now has each `RS002` message. All runs used the engine of commit 5972e8e, and none had a violation.

| Run | Offices and load | Requests | Timeouts | During a fault | Up to 5 s after | No recent fault |
|---|---|---|---|---|---|---|
| Seed 30, no faults, 4 saturated cores and a busy disk | 7, with 500 edits/s | 1,392 | 1,119 | 0 | 0 | 1,119 |
| Seed 32, tmpfs, 4 cores, only the client compiler | 5, with 150 edits/s | 13,479 | 675 | 606 | 68 | 1 |
| Separate hosts of 2 saturated cores, with faults | 5, with 3,000 edits/s and a backlog of 2 million rows | 8,034 | 5,707 | 2,992 | 941 | 1,774 |

With spare CPU, tokens were available again about 2 s after a fault. Without faults, on tmpfs and at 100 requests a
second, one request timed out after the first 4 s. Overload alone gives 80% timeouts, so the share says little about
the protocol. On the separate hosts, most timeouts without a recent fault were `behind_backlog` (733), a suspension (464)
or `holder_unreachable` (445). The head office stayed suspended for about 25 s after its links were up, while it applied
what it had missed.

Three behaviors were reproduced on 5 local offices, with a 1 Mbit/s link to `depot-2` and a backlog of `depot-1`:

- **A suspension waits for every backlog.** After a restart of its database, `depot-2` could use its own token only after
  27 s, when it had applied 200,000 unrelated rows. A recovery report is a neighbor's whole logged knowledge.
- **One unique collision blocks the grants.** A label of the head office collided at `depot-2`, and waited for its frontier,
  which included the backlog. The next grant is in the same lane and took 47 s, against 0.7 s before the collision.
- **A short timeout names the wrong cause.** With a locked row at a running holder, a call of 0.3 s blamed the manager,
  and calls of 0.6 and 0.8 s reported that the holder had not answered. Only a repeated request or recall is answered,
  after 400 ms. Under load this reaches calls of 1 s, so the two `unreachable` counts here are upper bounds. Both sides
  now report a pending request for the first one and a half intervals (`WaitCauseTest`).

While it waited for equal copies, the tool hashed all entries at every office in a loop, which took about a third of a
2-core office from the catch-up. It now compares the small `stream` table first.

Four more local seeds on commit 07d96fa had no violation. They ran for 100 s each, on tmpfs and 4 cores, with only the client compiler.

| Seed | Offices | Kill, pause, cut, one-way, slow | Restore, wipe, move | Periods of backend kills, terminations | Edits | Token requests | Timeouts without a recent fault | Convergence |
|---|---|---|---|---|---|---|---|---|
| 33 | 7 | 19, 3, 7, 4, 2 | 6, 2, 1 | 4, 3 | 130,346 | 2,943 | Not recorded | 2.6 s |
| 34 | 7 | 25, 0, 8, 0, 0 | 10, 5, 4 | 8, 0 | 35,328 | 3,210 | 75 of 1,248 | 1.2 s |
| 35 | 5 | 7, 0, 6, 0, 0 | 0, 0, 0 | 4, 5 | 16,213 | 5,815 | 6 of 2,144 | 1.1 s |
| 36 | 9 | 16, 2, 6, 3, 2 | 4, 3, 1 | 3, 3 | 33,825 | 3,302 | 131 of 1,753 | 1.3 s |

## On 40 hosts, with commit cba04c1

Seed 3 ran once and had no violation. The next section has its figures. Convergence took 42.3 s, against 18.5 and
4.2 s on a12915e. The runs are not comparable: 32 depots had 2 cores instead of 4, and there were 10 cuts instead of 4.
The cause of the difference was not measured.

Each fault was planted alone in a copy of the record. The unchanged record had no violation under the same script.

| Planted | Reported |
|---|---|
| A stream's last committed transaction is removed at all offices | 40 `no_loss` |
| One row of `audit` is repeated at one office | 1 `exactly_once` |
| Two events of one stream are swapped in `audit` at one office | 1 `commit_order` |
| An increment gets the base and the value of its predecessor, which another office made | 1 `single_writer`, 1 `no_missing_increment` |
| One open conflict is removed at all offices | 40 `conflict_logged` |

No agent exited by itself or logged an error, and no call stayed blocked. The agents' warnings and the servers' errors were these:

| Message | Cause |
|---|---|
| A row of `label` collides, or `duplicate key` | The workload's unique collisions. The last warning came 6 s after the last edit |
| Lost or refused database connections | Each follows a kill or a terminated backend at that office |
| 37 deadlocks, and lock timeouts | No client of the workload got either error. 7 state merges were retried for them, and succeeded within 5 s |
| `could not obtain lock` on an outbox | The `NOWAIT` lock of `CaptureMaintenance` |
| 16 statement timeouts and 14 cancelled calls | Forward and backward steps of a clock |
| A missing schema, table, column or first copy | An office that was being installed or rebuilt |

Two findings violate no checked promise. The first was then fixed (`catalog.TableLocks`), and `docs/tokens.md` states the second.
The first version of that fix never reached the deadlock check that cancels an autovacuum, and retried without a limit:

- **An installation can make an application the deadlock victim.** Before the workload, the query that polls for readiness
  failed with `deadlock detected` at 4 of the 40 offices. It reads `counter` and then `item`. By reading, `Installer` locks the
  tables one after another in one transaction, without the short lock timeout of `MigrationTransaction`. The installations succeeded.
- **`acquire_token` exceeds its timeout while a first copy is merged.** At each of the 6 wiped offices, 5 calls with a timeout
  of 1 s returned `RS002` after 4 to 12 s, at the end of the merge, which locks the tables (`FirstCopyGuard.removePolicies`).
  The checker has no check of a call's duration.

## The runs for release 0.1.0

One run of 200 seconds on 40 hosts, with commit cba04c1, found **no violation**. The options were
`--edit-rate 3000 --token-rate 500 --backlog-office depot-1 --backlog-rows 3000000 --seed 3`. That depot was cut off for 137 s,
while it inserted 2,062,000 of those rows.

The hosts were AMD EPYC virtual machines with 4 GiB for each core, Java 17, PostgreSQL 15 and 20 ms round trips. The head
office, the 6 hubs, `depot-1` and a separate client host had 4 cores, and the other 32 depots had 2. Their speed varies
between runs, and by up to a factor of 2 between hosts.

| Faults | Count |
|---|---|
| Kills of the agent, the database or both, besides those of restores and wipes | 18 |
| Pauses of the agent, the database or both, for 3 to 14 s | 12 |
| Periods of SIGKILL to single backends | 10 |
| Periods of SIGTERM to single backends | 10 |
| Power losses that drop unsynced writes, two at the head office and four at hubs | 10 |
| Restores of an old disk, including the head office, and a hub with its depot | 8 |
| Wipes, including a hub with its depot | 6 |
| Cut links | 10 |
| Links cut in one direction | 2 |
| Clocks set 2 or 5 days off, and reset under load | 4 |

| Checked | Result |
|---|---|
| Committed transactions | 157,173 |
| Of those, lost because they had not left a disk that was then destroyed | 606 |
| Transactions with an unknown outcome | 11 |
| Writes without the token that were refused | 49,422 |
| Row edits, without the backlog | 599,998, or 2,994 a second |
| Row edits, with the backlog | 3,329,362, or 16,615 a second |
| Token requests | 41,716, or 208 a second |
| Token requests granted | 7,466 |
| Token requests that timed out, with a timeout of 1 s | 32,982 |
| Token requests that met an office that was down or being rebuilt, or a step of its clock | 1,268 |
| Readers' snapshots | 14,729 |
| Open conflicts | 16,150 concurrent edits and 849 unique violations |
| Time from the last edit or fault until the copies were equal | 42.3 s |

The checker caught a loss, a duplicate, a reordering, a second writer and an unlogged conflict, each planted in this record.

79% of the token requests timed out, so the clients reached less than the offered rate. A token is unavailable while the head
office or its holder is down, cut off or suspended, and the faults overlap
for most of the run.

| Cause | `during_fault` | `after_fault` | `no_recent_fault` |
|---|---|---|---|
| `manager_unreachable` | 12,494 | 1,633 | 3 |
| `holder_suspended` | 7,356 | 681 | 107 |
| `holder_unreachable` | 3,712 | 455 | 24 |
| `behind_backlog` | 508 | 1,164 | 1,534 |
| `pending` | 886 | 664 | 393 |
| `agent_unresponsive` | 508 | 116 | 0 |
| `requester_suspended` | 402 | 14 | 4 |
| `agent_stopped` | 294 | 26 | 0 |
| `row_locked` | 2 | 1 | 1 |
| Total | 26,162 | 4,754 | 2,066 |

A call can outlast its timeout. At the wiped offices, 30 calls took 4 to 12 s, until the first copy was merged. Calls at a
paused database or across a backward step of the clock took up to 16 s.

Three local runs of 120 seconds with commit 8069f53, on 30 AMD EPYC cores, also found **no violation**. Each had every local
kind of fault, including two wipes. With `--offices 40 --edit-rate 1000 --token-rate 100 --seed 8069`, 40,208 transactions
committed, and the copies were equal after 3.1 s. Two simultaneous runs on 15 cores each, with `--offices 7 --edit-rate 3000` and
the seeds 8070 and 8071, committed 91,408 and 90,108, and took 23.4 and 2.7 s. In the three runs, 216, 228 and 4,564
transactions were lost because they had not left a disk that was then destroyed.

## Why those runs missed a lost commit

Release 0.1.0 lost a commit that was flushed but not yet visible when a snapshot transfer was built. The checks would have
reported that, but nothing provoked it. The interval is normally far below a millisecond, and a run had only a few transfers,
all after lost disks. The fault `held_commit` stretches it to 20 s and rebuilds a child meanwhile.

| Run on c697abc, 5 offices | Result |
|---|---|
| 60 s without a held commit | No violation, so the new checks raise no false alarm there |
| 60 s with one held commit, which suspended no inserting transaction | Only `token_order`. The fault now picks backends that run `COMMIT` |
| 50 s with `--faults held_commit --merge-rate 0` | `no_loss` at two offices, and seven other checks |

Two more holes would have hidden the new code. The replica trigger at every office prevents table exchanges, so one office in
three has it now. Anti-entropy would repair a loss before the final comparison, so its findings are violations.

In the first 9 exchanges no reader's snapshot spanned one, because the agent waits for older snapshots and its lock request lasts
milliseconds. A client now holds a table lock without a snapshot for 250 ms at a time, and the readers start when they see the
request. The next 20 exchanges were spanned 24 times.

## The runs for release 0.2.0

Local runs shared 32 cores with other work, at load averages of 25 to 140. In all but run 8, about half of the offices ran
PostgreSQL 18 and the others 15. A restore or wipe also counts as one or two kills. Transfers include the first copies.

| Run | Commit | Offices | Emphasis | Commits | Faults | Exchanges, in place | Snapshots across an exchange | Convergence | Findings |
|---|---|---|---|---|---|---|---|---|---|
| 1 | b6e5e54 | 7 | All faults | 26,202 | 25 | 9, 6 | 0 | Never | 1, 2 |
| 2 | ad865c1 with fix 1 | 7 | Log expiry | 39,761 | 27 | 20, 34 | 24 | 9 s | None |
| 3 | 3d029f4 | 7 | All faults | 39,847 | 55 | 15, 9 | 6 | 17 s | 3, 4 |
| 4 | 3d029f4 | 7 | Upgrade from c697abc | 31,784 | 54 | 5, 23 | 4 | 5 s | None |
| 5 | e953f0b | 7 | 16 wipes, 16 restores | 30,296 | 84 | 10, 10 | 0 | 5 s | 3, 15 |
| 6 | e953f0b | 9 | Log expiry, 19 migrations | 76,307 | 112 | 58, 22 | 52 | Never | 5, 13 |
| 7 | e953f0b | 40 hosts | See below | 224,380 | 147 | 45, 17 | 12 | Never | 3, 4, 6 to 9 |
| 8 | 3edf879 | 5 | Cuts, migrations | 10,796 | 21 | 4, 0 | 0 | 0.2 s | None |
| 9 | 3edf879 | 7 | 15 restores, 5 wipes | 37,728 | 81 | 19, 7 | 12 | 13 s | 14 |
| 10 | 75ab2b8 | 9 | Run 6 again | 76,872 | 112 | 64, 23 | 76 | Tables equal | 13 |
| 11 | 75ab2b8 | 40 hosts | Run 7 again | 229,674 | 138 | 62, 73 | 18 | **465 s** | 10, 11 |

A second upgrade run on 75ab2b8 ended at finding 12, before its check.

### Fixed

| | Symptom | Cause | Commit |
|---|---|---|---|
| 1 | After the head office and a hub lost their disks, its channel was blocked everywhere, for good | A grant waited for a destroyed release, and nothing started `DestroyedBases` | c601907 |
| 2 | Each later collision then waited another minute | The stall timeout began again after each commit | c601907 |
| 3 | A connection kept failing with `09000` after a rebuild | A snapshot from before the triggers decided a cached plan | 5358f57 |
| 4 | A plain restore made 18 false conflicts, and a test showed an undetected rollback | Witnesses took a block counter for a later one | 0ed94e0 |
| 5 | **882 rows existed only at their origin**, while `status` said OK | A block kept one table ID for the links of all tables, so a large transaction's re-inserts lost to their own deletes | ecf47b4 |
| 6 | A hub was 2.4 million rows behind after 2 minutes | The retries of about 20 colliding channels starved the backlog that they waited for. The gain was not measured alone | 29368f2 |
| 7 | 3 of 6 rebuilds failed with a deadlock | `join` locked a superuser's view after its tables | b6301ce |
| 8 | Exchanges filled 8 GiB disks, and 3 servers stopped | The space check missed the load, and the spill files of logical decoding. See 11 | 3954ea4 |
| 9 | A superuser's snapshot read empty tables and then full ones | A first copy had no barriers. It still has none if connections are lacking | 75ab2b8 |

### Open at 75ab2b8

| | Finding |
|---|---|
| 10 | Convergence on 40 hosts took 465 s; see below |
| 11 | An exchange still filled one 8 GiB disk. The agent then failed at each start, because it dropped shadows only after capture had caught up. It now drops them first, which recovered that office |
| 12 | The starting agent can terminate the connection with which `rowship upgrade` waits for it. The command now retries; no test forces that race |
| 13 | `losing_row` has a dropped column's value at some offices and not at others. `verify` does not report it |
| 14 | A hub that was restored five times, beside a child that was wiped three times, published 37 edits of 3 s as unproven. The cause was not found |
| 15 | `COPY FROM` fails with `0A000` after a first copy, until its row security policy is removed. The checker accepts that at a rebuilt office |

### On 40 hosts, with 12 million rows

Each office had 4 cores and 20 ms round trips; the speed of such virtual machines varies by up to a factor of 2. The options were
`--seconds 300 --edit-rate 3000 --token-rate 500 --cell-rate 2000 --cold-rows 12000000 --backlog-rows 3600000`. The backlog's depot was
cut off for 170 s. Run 11 had 11 power losses, 8 cuts, 2 slow disks, 4 clock steps, 7 restores, 6 wipes, 3 held commits, 3 migrations
and 2 moves. Every disk had 8 GiB in run 7, which an in-place first copy filled. In run 11 only the 10 offices with a power loss had such a disk.

Run 11 lost, repeated and misordered nothing, and its 29,886 snapshots were right. `verify` found 40 identical copies. Two commits were
lost with their only disk. 81% of the token requests timed out. It **missed the 2 minutes** for three reasons:

- An exchange merges every key that other channels write meanwhile a second time. Beside the replayed backlog that took 36 to 82 s, and
  whole transfers up to 207 s, with retries after migrations. A hub's children start only afterwards. 38 offices had no long merge left after 215 s.
- A rebuilt depot with a replica trigger merged in place. A migration restarted it after 10 million rows. It then needed 137 s, and 145 s for the backlog.
- The office of finding 11 was given the corrected agent after 230 s, and merged in place for 143 s.

Anti-entropy found nothing in any run, but on 12 million rows only 13 of the 40 offices had completed a comparison. After the check, rows
were deleted behind the triggers and an urgent comparison was requested. The checker's reader found its first repair after about 2 minutes.

## Beside the last speed work for 0.2.0

Networks of 5 to 7 offices ran throughout, with fresh seeds on the newest commit: two at a time on each of two saturated 8-core
virtual machines, with PostgreSQL 15 and 18 mixed, and one on a busy 32-core machine. Each run had 150 s of workload, except the first few.

| | All runs | Commit 655635e5, after the last fix |
|---|---|---|
| Runs, including those on 40 hosts | 108 | 14 |
| Runs with a violation | 24, of which 5 were errors of the tool | 1, on 40 hosts |
| Committed transactions | 1,723,490 | 381,339 |
| Of those, prepared | 34,123 | 7,620 |
| Fault records | 5,833 | 736 |
| Snapshot transfers, including first copies | 2,096 | 309 |
| Of those, exchanges | 1,145 | 171 |
| Wipes | 915, at least 556 under load | 102, 72 under load |
| Restores | 629, at least 395 under load | 66, 39 under load |
| Migrations, moves, held commits, upgrades from c697abc | 129, 93, 110, 59 | 19, 14, 16, 14 |
| Readers' snapshots | 308,278 | 58,912 |
| Of those, across an exchange | 353 | 81 |

A further wipe interrupted some rebuilds. 19 runs had the short options of `TortureIT`, and all of those passed.

### Changes to the tool

- 2% of the transactions are prepared. A separate client commits or rolls back those that a crash or a restore has abandoned.
- The checker ignored the errors of token and delivery calls. Checking them gave finding 16 in the first upgrade run.
- It accepted a rebuild's errors for the rest of the run, and now only until the office's next commit. The first version forgot that
  a backup can be taken during a rebuild, and raised false alarms in three runs.
- A resolved delete needed only some other delete of its row. It now needs a rival of its version too.
- Three runs destroyed every copy, because wipes overtook the rebuilds. A plan now leaves one office without wipes.
- On saturated hosts a fault's command took up to two minutes, so many faults came after the workload. The report now counts those.
  Earlier counts of faults include them.
- The schedule of run 11 had not been kept. `torture/forty_hosts.txt` is reconstructed from its logs, except for three short cuts, the
  one-way cut and the slow disks, which left no trace and are new.

### Findings

| | Symptom | Cause | State |
|---|---|---|---|
| 13 | `losing_row` differed after a dropped column, in 2 runs | See above | 677358ac |
| 15 | `COPY FROM` is refused after a first copy | The policy is removed in a later transaction | Fixed for exchanges in 25f46f1a. The checker still accepts it after a first copy in place |
| 16 | `acquire_token` failed with `42883` for 2 to 4 s during every upgrade | New routines called functions that a later step created | 29dd1e41 |
| 17 | One restore of a cold copy published 8 to 11 edits as conflicts | A regression in 671d2b54: a complete incarnation got no samples | fdc09e79 |
| 18 | **An agent never replicated again** | An interrupt failed a static initializer that read the jar through a channel | 78ffeb95 |
| 19 | Token transfers were never applied, and merging never resumed | After a rollback, an older grant was deferred behind a newer one | ce371993 |
| 20 | 221 deletes became losers at one of 40 offices | An exchange took a tombstone that was replayed meanwhile for a head of the sender | f0d1395d |
| 21 | Ancestors became losers after a restore, in 4 runs. In 2, the offices' conflicts stayed different | A snapshot did not claim the restored office's doubtful changes | 88f6a4b8 |
| 22 | Equal inserts stayed open after a migration | The merger compared them by stale columns | 2c8fa3b6 |
| 23 | **The head office's channel was blocked everywhere, for good** | Its disk was lost 5 s after a migration. A segment that needed the migration had left it, but the migration had not | 984e621b, unless an office runs 0.1.0 |
| 24 | 9 to 18 edits were published as unproven although later inserts had arrived, in 4 runs with several restores | Partly the regression of finding 17. Otherwise the state equals that of a memory rollback | Reduced by 88f6a4b8, and not seen since. It remains a limit |

Findings 17, 19 and 21 were regressions of the same day.

### On 40 hosts

The hosts and options were those of run 11, with prepared transactions. Each run had 139 faults.

| Commit | Commits | Lost with their only disk | Exchanges, in place | Snapshots across an exchange | Convergence | Findings |
|---|---|---|---|---|---|---|
| fdc09e79 | 227,753 | 13 | 71, 30 | 42 | Never; the last merge ended after 184 s | 20, and presumably 19 |
| 655635e5 | 228,238 | 121 | 68, 3 | 52 | **134 s** | No other |

In the first run, the head office merged a hub's snapshot 52 s after the workload. That small snapshot then crossed the tree in 8 to 10 s
a hop, and several depots took it as a whole exchange. Nothing prevents that cascade, although the second run had none.

The second run still **missed the 2 minutes**. `depot-8` was killed twice during its transfer, and then made two exchanges in succession,
of 56 and 70 s. The last ended 122 s after the workload. The rest was not measured; it includes the checker's own comparison of 40 copies.
`verify` then found 40 identical copies. No disk filled up in either run. 87% of the token requests timed out, as the faults overlap throughout.

## The runs for release 0.4.0

### Why the test missed M1

M1 made false conflicts after a move. The first guess was a missing check, but `no_false_conflict` was sufficient. The faults
were not: the new hub must have deleted both the last segments that the depot has and some that it lacks. The new fault
`expired_move` arranges that. Both runs below had 5 offices with release 0.3.0.

| Seed | Faults | False conflicts | Convergence |
|---|---|---|---|
| 5301 | 4 moves and 13 log expiries, drawn independently | 0 | 0.8 s |
| 5303 | 7 of `expired_move` | 244 violations | Not within 300 s; anti-entropy repaired rows at 2 offices |

`expired_move` is not a default fault, because that would change each seed's plan. So `TortureIT` does not cover M1.

M1 could also list a loser twice, which no check noticed if a restore excused the second entry. `no_repeated_conflict` now
does. Seed 5303 had no such entry, so only plants have shown that this check can fail.

### Changes to the checks

- The first form of `no_repeated_conflict` reported 180 violations for seed 5302. Each was a row that was evicted and then lost to a
  concurrent edit of its key. Those are two conflicts, and the eviction stays as `superseded`. The check now accepts that pair only.
- A head office with 0.3.0 resolves equal inserts (D3). In a rolling upgrade, that is accepted if `resolved_at` precedes its upgrade.
- Three exemptions for release 0.1.0 are gone: missing routines, a grant before its transaction, and a refused `COPY FROM`.

Eight violations were planted, one at a time, in the record of seed 5304, and each was caught: a repeated loser, a loser that is
published again, an ancestor as a loser, an unlogged loser, a lost row, a repeated trigger call, a lost increment, and an equal
insert that was resolved after the upgrade.

### Runs

The workloads took 100 to 180 s, on 4 or 12 cores of a 32-core machine whose load average was 35 to 210. None of these runs had a
violation. "Lost" counts commits whose only known disks were destroyed. A late fault began after the last commit, because its
office's earlier faults were slow.

| Seed | Commit | Offices | Faults | Commits | Lost | Fault records (late) | Snapshot transfers | Convergence |
|---|---|---|---|---|---|---|---|---|
| 5302 | 2e0b429b | 7 | Default faults | 12,827 | 0 | 39 (28) | 14 | 53.5 s |
| 5304 | 92880011 | 5 | Default faults, upgrade from 341642e1 | 14,972 | 771 | 27 (1) | 9 | 7.7 s |
| 5305 | 8e90743c | 5 | Expired moves and logs, kills | 13,306 | 0 | 22 (7) | 15 | 0.2 s |
| 5307 | a5b2984f | 5 | Restores, wipes, PostgreSQL 15 and 18 | 22,235 | 1,001 | 26 (0) | 14 | 1.6 s |
| 5308 | 96577224 | 7 | 11 kinds, upgrade from 341642e1 | 33,846 | 585 | 50 (4) | 25 | 20.8 s |
| 5309 | d1080bcc | 7 | Restores, wipes, expired moves, slow links | 35,060 | 4,005 | 81 (28) | 29 | 42.6 s |
| 5310 | 6c599b0a | 5 | 9 kinds, a backlog, PostgreSQL 15 and 18 | 20,404 | 1,939 | 42 (6) | 22 | 11.3 s |

A separately written load and checker, which also resolves conflicts manually, ran on a5b2984f with 5,556 commits and 35 faults.
It reported only that `edited_again` differs between offices, which the manual allows. That comparison was replaced: `false` is wrong
if a reader at the winner's office saw the conflict before the winner was saved. None of 158 such entries was wrong.

These runs say nothing about the 2 minutes on 40 offices. They have no power loss, clock step, standby, retirement, `table add`,
`table remove`, sequence, or row that a constraint rejects.

## All features in one run

- **A rolling upgrade is a stage of its own.** Fallbacks and promotions exist only after the last upgrade, so the other faults begin once every office has its
  fallbacks. The run replaces the link proxy of 0.3.0 at its start, because that one cuts no single pair.
- **The workload lasts until the last fault has ended.** A fixed duration left up to 28 of 39 faults without traffic. Shorter faults or a lighter load would
  only have moved the threshold.
- **The commands were starved by the test itself.** With autogroup scheduling, each backend and agent has a CPU share, while all clients and commands shared one.
  Each command now has its own session. An upgrade of five offices on 4 cores took 114 s before and 52 s after, but the first run also shared its cores with a build.
- `TortureIT`'s seed is the first whose plan has each default kind of fault beside the scenarios. It was chosen from the plans, before any run. The run replaces
  the one with all default faults and the one with a promotion. The first had a replica trigger at each office; now two of five have it, because the others must
  be free to exchange tables.

### Why 13 offices granted 187 of 10,184 token requests

The first guess was the failovers, and the second the overloaded host. But the share is as low without any fault on 32 idle cores. Each run below had
13 offices, 25 s of workload and `--faults ''`. The default load is 3,000 edits/s, 3,000 cells/s and 300 token requests/s, whose timeout is 1 s.

| Load | Runs | Idle CPU | Granted in time | Convergence | Unique collisions |
|---|---|---|---|---|---|
| Default | 8 | 4% | 6 to 7% | 22 to 42 s | 132 and 147 |
| Default, with label codes that never collide | 2 | 7 and 9% | 82 and 91% | 2 s | 0 |
| A quarter of the default | 2 | 40% | 99% | 2 s | 3 and 4 |

Idle CPU and collisions were read in two runs of each row. In seven of the eight default runs, 86 to 95% of the timeouts say that the token is "in transit behind other
changes", and 73% in the other. So the cause has two parts:

1. The default load needs nearly all of 32 cores, half of them in agents that are still compiling. On 4 cores with five offices, an agent's threads waited 8 to 20 times
   as long for a core as they ran, and the compiler took a third of its CPU time.
2. Collisions then turn a short lag into a long one. Lag makes more offices use the same code. Each collision stops its channel until the other channels have
   reached its frontier, and retries a batch, which adds lag. A token transfer is a change in that channel, and waits behind it.

The second part is the mechanism of T302, and is not fixed. A transfer that passed a blocked change would show a protected row without its earlier transactions,
which `token_order` forbids.

### A plan that no promotion can finish

Seed 8 with one partial depot emptied the hub that was to be promoted, after the head office had stopped. It got no first copy, and the command rightly answered
"promote another one", which the test cannot do. My first guess was that a rebuilt hub does not know its default fallbacks, but in the next run the second hub
used its own. By reading, the cause is the rank: the first hub refuses a fallback whose root ranks after it, and its only child was partial. An office without rows
advertises no path, so it now ignores the rank, which makes no loop. Once it has rows, it leaves that fallback and becomes the root. The child need not be partial: a full one has gone to its own fallback, and gives the hub nothing either.

| Seed | Features beside the upgrade, failovers, a promotion and thin links | Runs | Result |
|---|---|---|---|
| 88 | None. This is `TortureIT` | 3 | No violation. Its first run had no fault after the workload |
| 8 | One partial depot | 1 | Ended by hand, as above |
| 236 | One partial depot, and half the rates. Chosen because its plan does not empty the new head office | 1 | No violation |

## Late edits behind an unshipped migration

On a loaded machine, the combined run's migration ended 1 ms before the head office was stopped for the promotion, while both hubs were down. The old head office's three late events then never
arrived: each link closed with "follows a migration that has not run here". The runbook already stated that, but the checker expected every event. For a while it accepted missing events if that
office had logged the refusal and alone had the migration, and then required `uninstall --dry-run` to report them. On the failed run's offices, both conditions held.

That was no fix. The edits are now [kept or delivered](promotion.md#edits-behind-an-unshipped-migration), and the checker again expects every event.

## A dispute whose creator is retired

The next run of the same test, also on a loaded machine, had 81 false conflicts (C346, since [fixed](bug-C346-false-disputes.md)). The head office crashed just after a bulk transaction, which had reached a depot, and both hubs were then restored.
After its restart, its marker named those changes, and the depot could not prove them. The head office was stopped for the promotion 5 s later, and retired. A dispute that gets no answer is published, so nothing was lost.

Two things are inferred, not traced: that the depot got no answer in those 5 s, in which its own agent restarted, and why the marker had no matching sample. The crash probably lost the unflushed segment, and the new one ends
at a later transaction, which the depot lacks. A sample for each transaction would then remove the dispute. Asking the other offices in place of a retired creator is not safe by itself, because they can have their copy from the disputing office.
The test is right, and stays as it is.

## The question for 40 hosts

Do the two minutes hold in the run that needed 134 s, now that hubs relay snapshots and offices fail over? Forty offices with 12 million rows each need 160 cores, so
this repeats that run's options and schedule on 40 hosts of 4 cores.

| Commit, seed | Offices that had applied everything 2 minutes after the last edit | The last one | Checker |
|---|---|---|---|
| b9011e99, 4101 | About 27 of 40 | About 440 s | Not run, since the record ended at 300 s. `verify` then found 40 identical copies |
| af44e65e with the change below, 4102 | 39, within about 70 s | **253 s** | Only the two findings below |

The counts of offices are from each agent's last warning, and from `status`. **The two minutes are missed in both runs.** Each time, the hypervisor took about half of the last
office's CPU time. The runs used the same hosts, but other seeds and some other commits.

In the first run, each slow office had one apply connection at work and three that waited for it. After a unique collision, a channel's next batch was applied strictly in order, all of it, and
up to three times under savepoints. Yet nearly all of its rows were in tables without a unique index. Those rows are now written once, beside the earlier batches. A channel also stays in that mode for eight
batches, because each unexpected collision rolls back all of its running ones. The two changes were not measured apart.

The second run had 232,680 committed transactions with 4.4 million edits, 139 faults, 212 uplink switches and 29,403 checked snapshots. It lost 25 transactions with their only disk. No edit was otherwise lost, repeated or misordered, and no
conflict was false. Besides the convergence time, the checker reported 40 lost connections outside a fault. The five that it printed came 5 to 50 ms before the recorded start of their office's wipe or restore, which is within the difference
of the hosts' clocks. 84% of the token requests timed out, as the faults overlap throughout.
