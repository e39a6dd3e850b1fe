# Constraints that span rows

## Problem

A unique or exclusion violation blocked its lane forever, and the replica role accepted orphans and deferrable
duplicates silently.

## The rule

The table holds the greedy result by rank over all winners. "Evict the lower row when two meet" is not enough: if A
evicts B and C then evicts A, an office that saw C first keeps B. So evicted rows must return. The greedy result is the
only collision-free state in which each evicted row has a collider of higher rank, which gives a local step that any
order can repeat. `CollisionRuleTest` compares 2,000 seeded schedules with the definition. It fails without
reinstatement, and with a single pass over the evicted rows.

An evicted row is a tombstone with its own stamp, plus its values in `rowship.violation`. The capture trigger needed no
change. The price is that every reader of tombstones must know: migrations, token transfers, table removal and halt
recovery each first read an evicted row as a delete.

## Applying a batch that collides

| Option | Result |
|---|---|
| Evict each written row that meets a collider, and reinstate at the end | Not built. It needs no order, but a swap becomes a delete and an insert, and an application that waits for the row's lock then updates no row |
| Replay one change at a time under savepoints | Not built: several round trips for every change of the batch |
| Bisect the ordered changes down to the single one that collides | Built first. Keeps order, but pays the bisection for each collision |
| Bisect only while a collider is among the part's own keys; otherwise evict for the whole part in sets | Chosen |

Seconds from the first to the last row of a depot's backlog at the head office, two links away. One run each, on a
32-core machine that other work kept at a load average of 35 to 100, so only large differences mean something.

| Backlog of inserts | Bisect to one change | Evict in sets |
|---|---|---|
| 200,000, ordinary index | 1.5 | |
| 200,000, unique index, no collision | 2.6 | 2.4 |
| 200,000, foreign key, no orphan | 2.1 | |
| 200,000 with 200 collisions | 16.0 | 9.7 |
| 4,000 with 2,000 collisions | 18.7 | One transaction, so this method shows no time |

A batch that follows a collision runs after its predecessor and takes the slow path, which is what the 200 scattered
collisions still cost. A backlog with 50,000 collisions converged, but was not timed. Whether the 1.5 s and 2.6 s differ
through the frontier, PostgreSQL's uniqueness check or noise was not separated.

## The frontier

The highest counter of each origin does not describe what an office has applied, since transactions commit out of
counter order, and full knowledge is too large for a live segment. An office applies a prefix of each lane, so the
*number* of known counters identifies it: one varint pair for each office. The sealer has no old values, so every
segment that touches a constrained table carries it, whichever columns changed. For 40 offices that is about 160 bytes,
more than a one-row segment. Deltas were not built: under live traffic most lanes advance between two segments.

Frontiers are taken at sealing, so they follow real time and have no cycles. Batches and merged segments add them. The
applier's retry already shrinks a failed batch to one segment; a cycle that lasts a second is broken by an unreported
eviction. That path has a unit test, and no real-process test forces it.

## Orphans and deferrable constraints

Scanning tables was ruled out, and a check inside the apply transaction cannot tell an orphan from an overtaken parent.
So the transaction queues one row of keys for each table, and a monitor checks them after the commit. Two races with
open local transactions remained; both are tests in `ConstraintIT`.

- A local delete of the parent checks its references before the applied child commits. The monitor sees the parent's
  `xmax`, fails to lock it, and keeps the check queued. Locking every parent would write to each page that it reads.
- A local insert into a deferrable constraint sees no duplicate, and the applier cannot see that insert. The check runs
  again after all transactions that were open. `ENABLE ALWAYS` on the constraint's internal trigger would be exact, but
  needs a superuser.

A first copy queues all its keys like any other write. One anti-join would be faster for 12 million rows.
