# Locks in apply

## Problem

Release 0.1.0 ended every lock wait of apply after at most 400 ms, so that an application's deadlock check, at 1 s, never
found a cycle. Four scripted cases showed the price.

| Symptom | Cause |
|---|---|
| Three local writers that each held a row for 0.5 s starved its remote edit for minutes | Each timeout lost the position in the row's queue, which took 1.5 s to pass |
| One row lock made a large transaction block the writers of every table for 15 s | Its only escalation was `LOCK TABLE` on all replicated tables |
| An open foreign key check blocked an update of another column | The `UPDATE` assigned the unique columns. For a table with a `BEFORE UPDATE` trigger, even a disabled one, PostgreSQL chooses the lock mode from the assigned columns and not from their values |
| A transaction of 200 rows used 200 subtransactions | One savepoint for each change that a trigger observes, and for each chunk of a large transaction |

## Waiting

| Option | Verdict |
|---|---|
| Longer timeouts | An application that closes a cycle becomes its victim after 1 s |
| Lock the contended row first, while holding nothing | Safe for one hot row. A transaction with two needs to hold one while it waits |
| No timeout, and a second connection that polls `pg_blocking_pids` | Chosen: `LockMonitor` |

The monitor cancels a wait that is part of a cycle, or whose set of blocking transactions has not changed for a limit. A moving
queue is therefore never left. The limit is the time that the changes had already waited when those blockers appeared, from 1 s
to 1 minute. So a transaction that holds a row for hours costs the writers of the batch's other rows one second, once, and a
series of 5 s transactions is outlasted after three attempts.

Apply loses a deadlock, so steady writers with the opposite lock order could still starve it. Reversing its own order solves
two rows, and shuffling it solves a writer that locks row 5 and then rows 4 and 6. No order solves a large transaction among writers of
several rows: one side of such a cycle must roll back, and a savepoint cannot release one row.

| Last resort | Verdict |
|---|---|
| `EXCLUSIVE` on the written tables after six deadlocks | Built first. Nobody fails, but all writers of those tables wait for the whole transaction, and one unrelated open write blocks apply |
| A long `deadlock_timeout`, so that the application is the victim | Not enough alone. PostgreSQL checks a wait once, and a large transaction closes the cycle later |
| `pg_signal_backend` for the agent | It covers the whole server, but no superuser's session |
| The long timeout, and a definer function that cancels only a blocker in a cycle | Chosen. It is what a local statement does to its peers |

`ApplyLocksIT` has each case.

## Unique columns

Comparing in Java needs a read of each row. Instead the first `UPDATE` leaves the unique columns out and requires
`record_image_eq` on them, and a second one takes the rows that it skipped. Only a row whose unique value changes, or that is in
conflict, is probed twice.

## Subtransactions

A first attempt uses no savepoint for collisions: it fails, and the retry bisects. PostgreSQL's cache of 64 counts released
subtransactions but not those that were rolled back. So after 32, a step that succeeds in its savepoint is rolled back and repeated
outside it. A transaction above about 16 MB that has a collision pays for that with up to three writes of each row.
