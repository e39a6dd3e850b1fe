# Join order of the apply statements

## Problem

One transaction of a million conflicting rows took 113 s to apply. The first guess was a plan that was cached while
`conflict_entry` was empty. That guess was wrong for a new database: PostgreSQL assumes ten pages for a table that was
never vacuumed, and `pg_stat_statements` showed a constant time for each group of rows (300,000 rows in 18 s).

After `VACUUM ANALYZE`, with no conflicts or with three, the same transaction had not finished after 100 s. The second
call of `readHeads` alone took 79 s. A generic plan estimates 10 rows for `unnest(?)`. With one row estimated in the
table, the planner scans the table's whole index as the outer relation and runs `unnest` once for each row.
`enable_seqscan = off` does not prevent that, because a partial index or a merge-joinable clause permits a full index scan.
`EXPLAIN` showed the same plan for an application's table that was analyzed while empty.

## Options

| Option | Result |
|---|---|
| `DISCARD PLANS` within the transaction | Insufficient: with `reltuples = 0` and `relpages > 0`, a new plan still estimated one row among 300,000 |
| `(t.id = u.k) = true`, or `t.id = (SELECT u.k)` | The same bad plan |
| `LATERAL (... OFFSET 0)` | Fixes the order, but cannot name the target of an `UPDATE` or `DELETE` |
| `t.id BETWEEN u.k AND u.k` | Probes the index, but bounds the scan only for a key of one column |
| `t.id = ANY (ARRAY[u.k])` on the first key column | Probes the index: it is indexable and not merge-joinable |

Reads of the side tables use `LATERAL`, and the other statements `ANY`. On a loaded machine, 300,000 probes took 401, 333
and 397 ms with equality, and 487, 482 and 666 ms with `ANY`: 0.3 to 0.9 µs more for each row.

## Result

A million conflicts after `VACUUM ANALYZE` converged in 80 s, in one run at a load average of about 70 on 32 cores. The
statements took 43 s at the head office, 22 s of them for the inserts into the conflict log, and none grew with the table.
`StalePlanIT` covers the side tables and an application's table.

Keys whose first column has a type that may be an array, and the statements on `rowship.violation`, still use equality.
