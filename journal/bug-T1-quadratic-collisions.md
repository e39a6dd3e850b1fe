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
| Under a replica trigger, each change of a colliding batch took the slow path alone | Runs of one operation on distinct keys of one table take it together. In `ReplicaTriggerIT`, 600 collisions took 900 writing statements, and now fewer than 30 |
| Under stale statistics, the planner probed an index on part of the key, and read all rows that share that part | For such a table, the first key column and an indexed middle one are compared with an array of the value twice, and the last with a range, so the planner expects several rows from each alone. An operand with a high cost that is never evaluated makes filtering them expensive. See `StalePlanIT` |

What failed: a row comparison or the cost alone did not select the primary key, since one expected row is filtered once. A null as the second element
adds nothing to the estimate.

**Open.** An index on several of three or more key columns still promises one row (`secondary_index_probe`). A range on a middle column
would make the primary key's scan read all rows with that prefix, and a range on the last column prunes no hash partition. Collisions whose
tables or operations alternate still take statements of their own, to keep the trigger's order.

**Tests.** The last four of `CollisionRecoveryIT`. Three count rows read, statements or subtransactions; one imports 40,000 colliding rows.

**Cost.** Not measured. A batch with a real collision and a repeated key makes one more attempt.

## Comparisons, tokens and foreign keys probed the same index

**Found by** CI: `StalePlanIT` once read 506,015 index entries.

**Cause.** Only `RowStore` had the condition above. A comparison looks up each key whose change is in transit by plain equality, and anti-entropy
ran during that test. The CI run has no plan, but its count fits 500 lookups of 1,000 entries and one range scan. Range scans alone read 9,573 entries
in another run, close to the test's limit of 10,000.

**Fix.** `KeyProbe` gives that condition to comparisons, token transfers and the checks of foreign keys too.

**Test.** `StalePlanIT` now stops anti-entropy, and itself compares while a row lock holds the changes in transit. It also transfers tokens and updates a referenced
table, and reads the counters after the agent's backends have ended. Its limit now covers five tables together. Without the fix, each read 391,245 to 3,110,594 entries.

**Open.** By reading, the SQL routines that merge or resolve a conflict, the capture triggers and the search for an orphan's parent still use plain equality.

**Cost.** For a composite key, planning these statements reads the table's indexes. Not measured.

## An index on several key columns

**Cause.** No equality can make the planner expect more than one row from such an index, so its cost equals the primary key's.

**Fix.** If the table has one, apply's conditional updates and deletes find the first row at or after the key, in the order of the whole key, and write it by its `ctid`
if it has that key. Only the primary key's index has that order. The case's update of 50,000 rows now reads 52,000 index entries.

What failed: with an index on the first and the last key column, the planner sorted that index's rows incrementally, and `StalePlanIT` read 654,694 entries.
Apply now disables incremental sorts, and other sessions keep the old condition.

**Open.** A `ctid` misses a row that is replaced during the statement. That suits a write that requires the base anyway, but not the locking reads of the slow path and
of replica triggers. It also prunes no partition. Comparisons still use the old condition.

**Cost.** One more fetch of each row in such a table. Not measured.
