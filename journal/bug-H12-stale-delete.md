# H12 and Y11: a stale delete or partial save overwrote a winner, and old conflicts slowed updates

**Found by** the tester of the documented limits (H12) and the tester of overload (Y11).

**How it showed.** An entity that was loaded from a conflict's loser passed `WHERE version = 1` after the winner had arrived. After a delete, a save of one column,
or a save under a counter named `lock_no`, the winner's values were in no table and no log. An update of a row with 2,000 resolved conflicts took 35 ms.

**Cause.** [The first form](optimistic-locks.md) logged only an update that restored the loser's values, under a recognized name. It compared the update with every loser of the row.

**Fix.** The saved values no longer matter, only the counter: `rowship.is_stale_write` asks whether a session that has read a loser can have passed its lock. The delete trigger calls it too.
It reads the row's 16 losers with the highest versions, by an index that now has the version. The logged winner gets the ordinary conflict ID, so an edit that had also lost at some office is listed once.

| Other option | Why not |
|---|---|
| Log only a write that loses one of the winner's values | The entity's second save then overwrites them, in a row that is local by then |
| Log each first write after a conflict | It doubles the log of each application that keeps working, also without any lock |
| Treat each equal integer column as a named counter | A column that a migration has added with a default would make each delete of a row with a loser log that row |

**Tests.** `ApplicationConflictIT.staleDeleteOrPartialSaveIsLoggedUnderAnyCounterName` and `updateReadsOnlyTheLatestLosersOfItsRow`.
`staleSaveIsLoggedUnderACounterAndRefusedByTheRecipes` had required no entry for a save that keeps one of the winner's values and overwrites another. It now requires that entry.

**Cost.** Each table with an integer column outside its keys now pays one index probe for a row that another office wrote last. Microseconds a row, beside 1,000 losers, in a loop
inside the server; the best of four runs of 7 or 15 loops each, at a load average of about 100 on 32 cores. The worst runs were 29, 41, 14 and 6 before, and 51, 76, 18 and 9 after.

| | Single update | Single delete | Bulk update | Bulk delete |
|---|---|---|---|---|
| Before | 26.4 | 28.0 | 9.3 | 5.3 |
| After | 34.6 | 36.5 | 11.8 | 6.1 |

A deliberate write also logs the winner, once.

**What remains.** A counter without a recognized name that steps by more than 1 is not noticed. Nor is its stale delete if the winner has a further edit that left the counter alone.
