# Replacing a destroyed head office

The head office manages tokens, issues migrations and edits the membership. Until 0.3.0, a destroyed one had to be rebuilt, which copies all rows
before any token moves. The goal was 30 s from one command until tokens move, at any table size.

## The design, and where it left the model

A Python model had settled the outline: fence the old head office at every office that can have its last changes, catch up, and commit. It failed 2
of 500 runs, in which a hub was restored to before the fence while the old head office ran.

**The decision is a gossiped record, not a row.** The first plan was a replicated table. But a fence must outlast a restore of the database, and an
office needs the new tree before it has the link over which the rows would come. So `Promotions` travels with the revocations and with every close
reason, is kept in the directory, and overrides `rowship.office`. The one transaction follows the record. If a crash or a restore loses it and no
office has it, the new head office runs the rounds again and rewrites it. Terms start at the clock's milliseconds, so that an old disk repeats none.

**Each candidate has its own fence.** With one highest term for all, the cancellation of a later promotion would lift the fence of an earlier one
that is about to commit. The simulation's `CANCELLATION_LIFTS_ALL_FENCES` shows that.

**The catch-up waits only for the changes of destroyed and retired offices.** A depot's backlog cannot hold a grant.

## The restored hub

The gap is wider than the model said. The operator need not be wrong: a stopped head office can have a grant or a migration that it never shipped,
and ships it after a restart to a hub that has forgotten the fence.

| Option | Result |
|---|---|
| A hub that has not caught up waits for the other hubs before it dials the head office | Rejected. A block-level restore looks like a reboot, so one dead hub would cut off every hub that reboots |
| The head office grants and migrates only while a caught-up child is connected | Rejected. It stalls tokens after a double fault in networks that never promote, and does not stop changes from before the fence |
| The hub waits 10 s for its neighbors, as for retirements | Narrows the gap only. Not built, because the announcement to the old head office already does that |
| The record names the accepted changes, and an office that has more halts | Chosen. It costs nothing without a promotion, and the recovery of a rollback keeps the office's own edits |

Wrong guess: that any hello could be compared with the accepted changes. The copies of late edits have origins of the old head office too
(`origin ^ 1`), and nothing in a version vector tells them from originals. So each office checks itself once, when its session starts after the
news and before it has received anything, and stores the result in its database. A halt also needs a peer without those changes. Otherwise two such
offices would each discard the edits that the other has.

What remains: an office that hears only the old head office can use its grants until it meets the others.

## The old head office's tokens

The design let `RetiredHolders` revoke them. The head office holds every row that nobody has requested, so that would rewrite whole tables, and each
grant would wait behind those changes: 12 million rows at 75 bytes are 12 minutes on 10 Mbit/s. A paced sweep still fills a thin link for hours.
Letting the guard treat a former head office's token as the new one's would make an edit double as a revocation, which the arithmetic of epochs and
versions does not allow. So only table tokens are revoked at once, and rows on request. The price is that the new head office's applications must
call `acquire_token`.

## What the tests found

- The fault test's first run with a promotion had 72 violations of `merged`: the merger skips the losers of retired offices, which included the old
  head office's ordinary edits.
- `FenceIT` found that the rewritten `network.yaml` was unreadable, because a moved depot's stored fallback was now its parent. Every command in
  that directory failed. The file now has the tree alone.
- By reading: row recovery ran only at the head office, so a promotion would have waited for ever for changes that survive only at a partial office.
  The candidate now runs it. If that promotion is then cancelled and the old head office returns, the counters that it closed hide those rows from
  replication, and anti-entropy must repair them.
- By reading: a rebooted office resumes its tokens behind a fence that the head office's guard enforces. A release to the old head office is taken by
  a revocation, which passes no guard, so it gave two writers. `FencedReleases` now hides such a token. The edits that the release outranks are not
  restored, as they are for the head office's own tokens, and stay in the conflict log.
- The simulation never caught a planted fault that ignores restarts between two answers, in 1,000 seeds. `FenceRoundsTest` covers that rule instead.

## Measurements

Seconds from the start of the command until an office has acquired and written a row that the old head office held. Each is one run, with all
offices on 4 cores of a host whose load average was 145 to 200 on 32 cores. The head office had been killed 10 s before. About 3 s of each are the ping
that the old head office must not answer.

| Network | Protected rows | First office | Last office | Second promotion, last office |
|---|---|---|---|---|
| 3 hubs, 3 depots | 10,000 | 6.4 | 8.6 | 8.1 |
| 2 hubs, 1 depot | 3,000,000 | 5.5 | 6.3 | |
| 3 hubs, 3 depots, links of 1 Mbit/s with 300 ms each way | 10,000 | 9.0 | 15.9 | 14.8 |

## Fault tests

`python3 -m torture local --promote HUB`, on the same host. Its load delayed the faults, so that in seeds 1, 2, 3 and 5 the old head office restarted only after the workload.

| Seed | Offices | Faults | Result |
|---|---|---|---|
| 1 | 5 | Kills, cuts, a move, a migration | The violations of `merged` above |
| 2 | 7 | All default kinds | A hub was emptied after the head office had stopped, and never reconnected, because it used only its parent. With such wipes postponed, no violation. An office without rows now uses its fallbacks |
| 3 | 5, one partial | All default kinds, and a wipe of the new head office 1 s after its promotion | Only the errors of a wrong statement in the workload for partial offices, which therefore made no edits |
| 4 | 5, one partial | Kills, pauses, restores, a move, a migration. The old head office restarted during the workload | The same |
| 5 | 5 | Kills, wipes, restores, cuts, expired logs. The new head office was restored during its promotion | No violation. The old head office had no rows, so late edits and `verify` were not checked |

The simulation passed 3,000 seeds, with 3,634 commits, 1,755 cancellations, 28,145 restores and 17 halts.

## Edits behind an unshipped migration

The fault test found that a migration can commit a millisecond before the head office stops (L344). The promotion does not accept it, so no active office
ever has its schema versions. The handover closed the link at the first such edit, which also held back the later edits of all other tables.

| Option | Result |
|---|---|
| Run the migration at the new head office | Rejected. Its number may be taken, its script may contradict a later one, and a retired office must not change the network |
| Convert the edits back to the last accepted schema version | Rejected. A narrowed type or a dropped `NOT NULL` column has no inverse, the added columns would still need a home, and so would an added table |
| The old head office sends JSON | Rejected. It needs a second shipping path with its own marks and size limits, since a row can have 32 MB |
| The old head office names the columns, and the receiver decodes | Chosen. A row image already has its types, so one small control message for each schema version suffices. Segments, snapshots and acknowledgements stay as they are |

The entries go to `rowship.discarded_value` with migration 0. They commit before the segment that closes their counters, so a crash can only repeat them, and the view lists a repetition once.

An unknown schema version counts as abandoned only if a committed promotion has retired the peer, and the receiver has run all migrations that the promotion accepted.
Otherwise the receiver may merely be behind, and the link closes as before. The exception is a table that the receiver has removed. Reading that case showed a second loss: such an
edit passed the handover as one of a removed table, and apply then found no columns for it and dropped it.

The peer's names are checked, because a table name that starts with `migration:` would be read as a copy of a migration, and a key column `_origin` would break the view.

`python3 -m torture local --seed 1 --offices 5 --seconds 45 --faults cut --fault-gap 30 --promote hub-1 --unshipped-migration`, at 100 edits/s, once with each build:

| Build | Late events | Rows behind the migration | Result |
|---|---|---|---|
| Before | 3 | 32 | None of them arrived within 40 s, to which the checker's timeout was shortened for this run |
| After | 3 | 29 | No violation |
