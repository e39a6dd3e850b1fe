# Edit tokens

## Problem

A protected row must have at most one writer and must never get stuck, although any office can crash, be cut off or
start from an old disk without knowing it.

## Decisions

Options marked "rejected" were reasoned through, not built.

**Safety is in the row, liveness in messages.** Only a replicated change moves a token, and it is conditional on the
holder and the epoch. Requests and recalls are leases that their senders repeat, so the manager stores nothing. A grant
is a recall from the head office's own holder that names another office, so one code path does both.

**The guard is in the AFTER trigger.** BEFORE INSERT also fires for an upsert that ends as an update, does not see
generated columns and can miss a committing delete. The BEFORE trigger predicts the token, and the AFTER trigger
decides and restamps. A table without tokens gets only two more comparisons.

**Fresh tokens are recognised by a watermark.** A restored office receives its old grants again, so the arrival of a
grant proves nothing (`TRUSTS_EVERY_GRANT` in the simulation gives two writers). Rejected: a confirmation for each
row, which needs a write for each handoff and a memory of grants at the manager. Instead a suspended office asks each
partner for its change counter. A change above it was made after this incarnation started. That is one row for each
partner, and the same rule serves grants and releases.

**The agent answers local calls.** Rejected: letting the procedure return as soon as the row shows this office. That
races with a release in progress, and lets local callers starve a recall. The procedure reads the row itself only
when no agent runs or answers.

**A turn ends with a write, not after a fixed time.** A fixed turn of 200 ms would limit a hot row to 5 handoffs/s and
still be too short for a slow client. Each granted call reserves one version of the row, for at most 1 s.

**Calls for several rows pin a prefix in a global order.** Requesting one key at a time costs a round trip for each.
Pinning without a limit lets an offline holder block other rows, and a fixed limit livelocks on links that are slower
than it. So the limit starts at 1 s and doubles after each stall.

**Locked rows have a second thread.** `SKIP LOCKED` alone need never get a row that overlapping transactions keep
locked. Skipped rows wait in the lock queue, one at a time.

## Old disks, wipes and moves

The first rule was to catch up with all neighbors. It assumed a fixed tree, and failed in two ways. After a move, a lost
change can survive only at a former neighbor. And a restored office can catch up with its old parent while neither knows
of the move. `RestoredTokensIT` has both, and a rebuild. With the first rule, each case acquired the token.

**A suspended office searches the tree's history** (`RecoveryScope`). The invariant is that a resumed office has every
surviving change that it ever had. So the search follows current and former links, and stops at resumed offices.

- Moves and retirements are rows of an append-only table. Rejected: an array in `rowship.office`, since a restored head
  office can overwrite it in a conflict.
- The head office is always asked. A depot behind an isolated hub cannot otherwise distinguish a plain restart from a
  restore to a time before a move. This costs availability, and `office vouch` is the override. Rejected: making a move
  wait for the old parent, which is usually dead when a move is needed.
- A resumed office records the moves that it knows as settled. A disk with that record has all that the ended link
  carried, so a former neighbor delays no later start.
- The office asks the others itself. Rejected: extending the neighbors' `isCaughtUp` statements, which deadlock on the
  cycles that former links create. Rejected: waiting for all offices, where any offline depot blocks every restart.
- A report from a new incarnation invalidates all earlier ones. Otherwise a change could pass from A to B after B has
  answered, and A could be wiped before it answers.

**New keys are recognised by a recorded floor.** The server's start time was a wrong bound, because a restored dump
starts an incarnation without a server start. `next_key()` now records the clock and the origin when it first advances
the counter in an incarnation. That is in its slow path, which runs at most once in 100 ms. The guard of a first insert
reads two more sequences instead of computing with a timestamp, and the guard of an update is unchanged. In three
alternating loops of 500,000 calls on a shared machine, that check took 1.8 to 2.0 µs instead of 1.4 to 1.6. While the
counter is ahead of the clock from the start, no floor is recorded and no key counts as new.

A release that survives only in a backup cannot be found by any search; `token-transfers.md` deals with it.
`TokenSimulation` has a fixed tree, so it does not model this search.

## Wrong at first

- A revocation raised the epoch by one. A release that a cut hub had accepted before the retirement has the same epoch
  and a higher version, so it outranked the head office's later writes. The step is now 1,000,000. For the same reason
  a retired office stays the first holder of its unused keys until the manager revokes them.
- A transfer of a row that a unique collision had evicted was a delete.
- The applier's fast insert locks no tombstone entry, so it could race with the creation of a first token. Tables with
  a `token_condition` and adopted rows now insert on the slow path. Found by reading; no test reproduces it.
- The request table shared the connection with the 10 ms lock timeout, so a vacuum could have failed the session.
- A holder kept an obeyed recall for its whole lease. `pg_stat_statements` showed the head office reading 485 rows a
  step for 112 clients. It also showed 0.9 ms a key for validation, whose SQL function planned its query in each call.
  Both are changed. The machine was too noisy to measure what either gains.
- A call returned on a grant that apply had committed asynchronously. A crash in the next 200 ms lost the grant until the
  office reconnected, so `office vouch` could not resume it. There was no second writer, and a write under the token flushed
  the grant. The call now writes a WAL record, so its commit waits for the flush. Rejected: a flush in the agent's answer, which
  would block the token thread and miss the calls that read the row themselves.

## Measurements

All are single runs on 32 cores that other test clusters shared. No increment was repeated, lost or refused.

| Offices | Clients each | Keys a call | Skew | Load average | Handoffs/s | Uncontended p50 / p99 |
|---|---|---|---|---|---|---|
| 7, before the last item above | 8 | 1 | 3 | about 40 | 208 | 49 / 82 ms |
| 7, the same, with statement tracking | 16 | 1 | 3 | 93 | 258 | 90 / 137 ms |
| 40 | 10 | 1 | 2 | 149 | 163 | 135 / 222 ms |
| 40 | 4 | 5 | 2 | 197 | 635 | 113 / 214 ms |
| 40 | 2 | 40 | 2 | 217 | 551 | 175 / 255 ms |

The goal of 2,000 handoffs/s was missed, and these runs cannot separate the product's limit from the machine's.
Each handoff is three changes that all 40 offices apply, and a waiting call polled 13 to 21 times.

The simulation passed 20,000 random schedules, and it fails for each of six defects. It models the SQL guard, which
only the real-process tests run.

## Handoff rate

CPU time by thread and backend on 7 offices showed the waiting calls as the largest cost: 15 polls for each call, and
11.6 of 36 ms for each handoff. The JIT compiler took 5.4 ms, and the token steps with their queries 6.8 ms.

**Kept: a caller waits for an advisory lock.** The agent locks each request that it has read, and unlocks it after the
grant commits. The lock only wakes the caller, and the request's row still decides, so no safety rule depends on it. A
call now polls about twice. The same change gave the request connection generic plans, since its `UPDATE` was planned
in each step; the two were not measured apart. Alternating runs of `token bench --offices 7 --clients 32 --keys 20000
--duration 6s --agent-java-option=-XX:TieredStopAtLevel=1` on the shared machine, whose load fell during the last pair.
An earlier run with the lock wait gave 950 handoffs/s and a p99 of 108 ms at a load average of 77.

| Version | Handoffs/s | Uncontended p50 | Uncontended p99 | Load average |
|---|---|---|---|---|
| Polling | 914, 948, 1,061 | 49, 48, 49 ms | 90, 143, 63 ms | 85, 74, 59 |
| Lock wait | 1,286, 1,572, 1,819 | 42, 42, 40 ms | 56, 69, 64 ms | 67, 71, 40 |

**Dropped: pacing.** Four clusters of 7 offices ran at once, each on 6 shared cores, with 16 `pgbench` clients at each
office. These are single runs at a load average of 120, and they include the clients' connecting.

| Version | Handoffs/s | CPU for each handoff | Of that, clients' backends |
|---|---|---|---|
| Polling | 151 | 39.9 ms | 18.8 ms |
| Lock wait | 238 | 24.8 ms | 7.1 ms |
| Lock wait, and a `Pacer` between token steps | 208 | 25.9 ms | 7.5 ms |
| The same, with the longest pause of every `Pacer` at 40 ms instead of 8 | 183 | 23.3 ms | 7.6 ms |

Pacing saved no clear CPU time and added latency, which a closed loop turns into a lower rate.

**Not built: reading only changed keys.** A step read 9 keys at a depot and 26 at the head office, in 0.25 and 0.5 ms.
So its cost is mostly fixed, and a cache of tokens would put safety at risk for little gain. Creating a request takes
0.13 ms in a loop but 1.5 ms under load, so wake-ups and cold caches cost more than its SQL.

**The benchmark understated the rate**, so the first table is not comparable with these. Most tokens still rested at
the head office, where a call counts as half a handoff, and the clients connected inside the measured time. It now
spreads the tokens first, and keeps its clients running from the warm-up on. With 8 clients at each of 7 offices and
55 ms a call, the closed loop alone also limited it to about 1,000 calls/s. The hold time is no bound, since a turn
ends with the write. The hottest of 100,000 keys gets 0.3% of the calls, and one turn serves all calls of an office.

**40 offices on an idle machine.** The last section has the final run. 1,721 handoffs/s on 32 busy cores is 18 ms of CPU
time for each handoff, across all offices and clients. A run with the default JIT compilers met the script's timeout of
115 s during its load; opening 1,280 connections one at a time took about 30 s of that. Ten keys for each call gave a
p99 of 12.5 s. The likely cause, not confirmed, is that calls pin hot keys while they wait for others, and then stall.
Next: offices on several machines, a long run with the default compilers, and that tail.

## After the live path was paced

On 40 offices with C1 alone and 32 clients, handoffs rose from 1,721 to 3,045 a second, and the uncontended p99 fell from 53
to 35 ms (`live-path.md`; one run each). Before that, 3 keys for each call gave 2,012 and 2,043 a second, and 10 keys gave 1,900
with a p99 of 12.5 s. The machine was 97% busy.

With the default compilers, a run of 12 s gave 1,000 a second. A run of 60 s gave 2,034, on later code whose calls also wait for
a flush. That flush was not timed alone.

## The benchmark of release 0.1.0

`rowship token bench` starts a local cluster and spreads the tokens evenly over its offices. Clients at all offices
acquire and increment skewed keys, and then one row passes between two depots below different hubs. The command fails
if an increment is repeated or lost. A handoff is a release and a grant, so a move to or from the head office counts half.

The goals are 2,000 handoffs/s on 40 offices, and an uncontended p99 of the network path's delay plus 100 ms.
With all 40 offices on one machine, the latency goal is met, and the rate goal narrowly. A run of 12 s gives about half
that rate, because 40 newly started agents are still compiling.

This is one run on a 32-core AMD EPYC virtual machine, with PostgreSQL 15, 100,000 keys, skew 2 and no link delay.

```sh
rowship token bench --offices 40 --clients 32 --duration 60s
```

| Handoffs/s | Loaded p50 | Loaded p99 | Uncontended p50 | Uncontended p99 |
|---|---|---|---|---|
| 2,034 | 549 ms | 1,077 ms | 26 ms | 37 ms |

What bounds the rate:

- The machine's CPUs. Every office logs and applies each handoff's release,
  grant and write, so this run does not show the manager's own limit.
- Each client waits for its call, so the rate is at most the number of waiting keys divided by the latency.
  2,000 handoffs/s at 200 ms need 400 waiting keys.

## One idle connection

The token service held three connections, and an idle agent may hold only one for it. Requests and rows now share that one.
The driver's wait for a notification cannot be woken, so an idle worker polls for messages every 5 ms, and a second connection
listens while tokens move.

The first version raised an uncontended handoff from 29 to 36 ms. Polling was a wrong guess: the second connection alone did not
help. The driver's non-blocking `getNotifications` waits 1 ms for the socket, in each step. Without that call, three alternating
pairs on a busy machine took 34.9 / 35.5 / 26.5 ms, against 33.9 / 25.4 / 25.9 with three connections. A smaller cost may remain.
