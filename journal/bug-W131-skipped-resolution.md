# W131: a resolution or merge did not store what it said

**Found by** the tester of clients.

| Symptom | Cause | Fix |
|---|---|---|
| A loser whose write a trigger skipped was recorded as kept | The row count was ignored | It raises `09000`, like a merge, unless the row has the loser's values. A skipped delete stays accepted, for triggers that only mark rows as deleted |
| `merge_conflict` with the winner's JSON `null` stored SQL `NULL` | A null never stood for the winner's value | It does unless the loser has a null too, which JSON cannot tell apart |

**Tests.** `ResolutionIT.loserThatATriggerSkipsIsNotRecordedAsKept` and `mergeKeepsTheJsonNullOfTheWinner`. **Cost.** None.
