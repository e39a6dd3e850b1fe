# T1: collisions took quadratic time

**Found by** the testers of conflicts, clients, stress, snapshots and histories.

| Cause | Fix |
|---|---|
| Statements on `rowship.violation` scanned a table's entries for each key | Each condition now depends on the key list. `ANY` alone failed: with constants for the table and the cause, the planner still put the entries outside |
| Each evicted row returned by itself, with about 8 statements | `Reinstater` plans a page in memory and writes it in sets, which it splits on a collision |
| Each pass over the evictions unblocked one link of a chain | Pages come in descending rank, and the plan sees its own evictions |
| Each evicting transaction examined all unreported evictions | It examines its own |
| `a = x OR a IS NULL AND x IS NULL` used no index and no hash | One branch for each combination of nulls in the first four columns; a shadow uses a window |
| A batch of swaps was bisected down to single swaps | If its net effect collides and a key repeats, its changes are written in order, by the loop that replica triggers use |
| An `ANALYZE` during the apply transaction recorded no rows for `rowship.violation`. The monitor then scanned it as the outer relation, and `ANY` became a join filter | The monitor disables sequential scans like apply, except to find the children of removed parents. The import test now sets such statistics |

**Open.** `secondary_index_probe`: with stale statistics, the planner probes a smaller non-unique index instead of the primary key. A row
comparison would exclude that index, but before PostgreSQL 18 it scans all entries that share the first key column. `BETWEEN` on the last key column would
raise that index's estimate, but prunes no hash partition, and does nothing against an index on the first column. Neither was built.

**Tests.** The last four of `CollisionRecoveryIT`. Three count rows read, statements or subtransactions; one imports 40,000 colliding rows.

**Cost.** Not measured. A batch with a real collision and a repeated key makes one more attempt.
