# W6: a resolution did not do what it reported

**Found by** the testers of conflicts, histories and stress. Kept deletes and simultaneous resolutions are in [L12](bug-L12-unlogged-replaced-rows.md).

| Symptom | Cause | Fix |
|---|---|---|
| Keeping the winner of a protected collision deleted nothing | The token's move gave the evicted row a new change ID, and so a new entry | The resolution goes to the entry with the same key and edit time and a higher epoch |
| A loser was never merged if its winner had been evicted | It stayed marked as examined | The row's return, or its replacement, clears the mark |
| A loser of 17 MB could not be kept | The replaced row's JSON exceeded the row size limit | It replicates in parts, as further rows of `rowship.replaced_row` that 0.2.0 ignores |

An ID that ignores transfers was rejected: offices of 0.2.0 would disagree about it, and existing resolutions would lose their entries.

**Tests.** `ProtectedViolationIT`, `CollisionRecoveryIT.mergesALoserOnceItsEvictedWinnerHasReturned`,
`ResolutionIT.logsAReplacedRowWhoseJsonExceedsTheRowSizeLimit`.

**Cost.** Not measured. An office of 0.2.0 shows a row that was split as null.
