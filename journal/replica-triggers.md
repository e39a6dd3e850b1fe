# Tables with a replica trigger

Release 0.1.0 gave each change of such a table its own statements, up to eight round trips, and applied 350 to 1,200 rows/s.
That is below the live rate. The trigger must see the changes of an origin in order, so at first sight one backend has to do
everything, as in native replication.

The figures are from `rowship bench native --workload audit --rows 100000` on PostgreSQL 15 and a 32-core machine with a load
average of 30. Native replication took 1.7 to 2.2 s for the 50,000 changes.

| Step | Seconds | Times native | Serial work for each change |
|---|---|---|---|
| Lock and compare the rows in parallel, then one `MERGE` for each run of distinct keys | 3.9 / 3.2 / 2.5 | 0.55 to 0.74 | 35 µs in the `MERGE`, and 11 to read the rows back |
| Also write the run in parallel, and count writes instead of reading rows back | 1.0 / 0.8 / 0.8 | 1.9 to 2.3 | The trigger |

The two parts of the second step were not timed apart. By the first row's profile, dropping the read alone would have reached about
1.1 times native, which is why both were built.

## Why it is in order

`MERGE` takes its source rows in order whatever their operation, and queues `AFTER` triggers in that order. They fire when the
statement ends. So the source has one last row whose filter waits for an advisory lock of the channel's preceding batch: the
rows are written beside that batch, and the triggers fire after its commit. A volatile trigger function takes new snapshots, so it
sees what the earlier triggers wrote. A `BEFORE` trigger or a `STABLE` function would run or read too early, and makes the whole
statement wait.

The rows must be locked first. An optimistic statement would fire the triggers of the changes after a conflict before that
conflict's own.

The read-back finds a trigger that modified a replicated row. An `AFTER` trigger can do so only by a write, so it is skipped if the
transaction's tuple counters for these tables grew by exactly the number of changes.

## Rejected without a measurement

| Option | Why not |
|---|---|
| A plpgsql loop with one statement for each change | The trigger would see no later row of its run, but each statement starts an executor, so it cannot beat native replication |
| Start a batch's triggers when the preceding batch has written, not committed | A trigger that reads its own table would miss the earlier batch's rows |

## Limit

A run ends at a change of another table, a repeated key, or a key of a batch that is still running. Only the first run of a
batch is parallel, and each later one costs a round trip. The workload `hot-row-audit` has runs of 5 and 1, and reaches
0.14 to 0.35 times native. `audit` on PostgreSQL 18, at a load average of 75, reached 1.2 in a new agent and then 1.8.

## Alternating tables and hot keys

`MERGE` has one target, so `RowRun` replaced it with a data-modifying CTE for each table and operation. PostgreSQL runs a CTE
only as far as it is read, so the main query reads them in the changes' order, and then waits for the lock. Each read starts at the
CTE's first row, which limits a run to 1,000 alternations. A table with a `BEFORE` trigger shares no run with another table.

| Change | Workload | Before | After |
|---|---|---|---|
| CTEs instead of `MERGE`, and half-size batches; at a load average of 60 | `audit` | 1.7 / 1.1 / 1.7 times native | 1.5 / 1.2 / 1.5 |
| Half-size batches, which share fewer keys | `two-audits` | 3.5 / 3.7 s | 2.7 / 2.6 s |
| `RowLoop` for short runs, with the token epoch unassigned | `hot-row-audit` | 16.5 / 14.1 s, 0.20 / 0.23 times native | 4.1 / 3.7 s, 0.48 / 0.51 |

A batch that shares a key now writes ahead only once at most two batches precede it; that was not timed alone. On a quiet machine,
single runs of the three workloads reached 2.4, 1.3 and 0.46 times native. `audit` is bound by its trigger: 9 µs for each of a
batch's 800 changes, in a commit cycle of 7 to 8 ms.

The hot key misses the goal of 1.5. One statement cannot write a row twice, and triggers fire when their statement ends, so each
repetition ends a statement, and all of them are serial. The loop took 59 µs for a change where native replication, which starts
no executor, took 29. Nesting the statements in reverse order would write them in parallel and still fire them in order. It was
not built: it needs hundreds of open executors on one stack, for an estimated 1.4.

## Hot keys, second attempt

`experiments/hot_row_designs.sql` times the serial part of a batch of `hot-row-audit`, in warm pages. The figures are medians of 25, in µs for each change.

| Serial work | As in 0.3.0 | Without any `WHEN` clause | With short clauses |
|---|---|---|---|
| One statement for each change | 50.9 | 18.3 | 20.5 |
| Statements nested in reverse order | 21.6 | 14.3 | 14.8 |
| Only the triggers | 4.4 | 3.8 | 4.1 |

The earlier guess, that starting an executor is the cost, was wrong. PostgreSQL parses and plans each `WHEN` clause in every statement, and Rowship's two
inlined three SQL functions. `skips_trigger` is now PL/pgSQL, and the guard against nested writes tests only the trigger depth.

That is not enough. After a checkpoint, a real update of `shipment` took 35 µs, as much as native replication needs for a change. So the other rows
must be written in parallel, and the hot row's updates must still fire between their triggers. The limit is then the triggers and one short update in
six, about 6 µs for each change.

| Option | Verdict |
|---|---|
| Nested statements | At most about 1.5 times native. They write in reverse order, which makes unique values collide, and need a recursive function for each set of tables |
| `QueuedUpdates`: the run inserts a row whose AFTER trigger executes the update | Chosen |

A queued update needs no lock beforehand. It compares its base itself, and a mismatch returns the batch to a savepoint. So keys that are shared with a
running batch no longer end the run either. Its triggers run one level deeper, and deferred ones would change their order, so each batch first searches
the catalog for code that could tell. That query takes about 1 ms, outside the serial part.

| Times native | Before | Short clauses | And queued updates |
|---|---|---|---|
| `hot-row-audit`, 4 cores of an overloaded machine, `--rows 100000` | 0.30 / 0.28 | 0.42 / 0.56 / 0.55 | 0.71 / 0.93 / 1.22 |
| `hot-row-audit`, 32 idle cores, `--rows 200000` | Not finished | | 1.12 / 1.15 / 1.25 |
| `two-audits`, the same, six runs | 0.90 to 1.16 | | 1.84 to 2.43 |
| `audit`, the same, six runs | 2.15 to 2.82 | | 2.22 to 2.76 |

The runs on 32 cores alternated. A timeout ended five of the six invocations during `hot-row-audit`, so that row has three runs on one cluster.

**The hot key still misses 1.5.** It took 3.8 to 4.2 s, and `audit` 1.4 to 2.0 s. The difference is about 115 µs for each of the 20,000 queued updates, where
the estimate was 50, and the goal needs 70. It was not profiled. Each one deletes its queue row, runs a dynamic `EXECUTE`, fetches through a function,
sets three settings and calls the guard. A generated trigger function for each table would remove the dynamic statement and the fetch function.
The fault test's audited table has no busy row, so only `QueuedUpdateIT` tests this path.
