# L1: an insert destroyed a provisionally evicted row

**Found by** the testers of conflicts and of histories, under load and then with row locks. K19 had recorded only the temporary absence.

**Symptom.** A unique value passed between two offices' rows, and one channel overtook the other. The receiver evicted a row without a
report, so it was in neither the table nor `rowship.conflict`. An insert of its key took the tombstone as its base, every office applied
that as an ordinary successor, and the monitor deleted the unreported entry, which was the last copy.

**Cause.** `is_reported` meant both "is a real conflict" and "is visible". Token calls and cycles between backlogs hid rows to end a wait.

**Fix.**

- Every evicted row is listed. One whose dependencies are missing has the state `provisional`, cannot be resolved, and keeps its key: the
  capture trigger refuses an insert with `23505`.
- A token call no longer ends a collision's wait. The waits of transfers join the search for cycles instead.
- An eviction after the minute without progress is provisional too. It was open, so a new token holder could still start without the row.
- `rowship.awaited_dependency` records, in the apply transaction, what applied changes have overtaken. Each new eviction or orphan waits for
  that too, which also ends the false reports of W7 (`false_collision`, `false_orphan`).
- An insert over an open eviction replicates the entry that it supersedes ([L12](bug-L12-unlogged-replaced-rows.md)).
- The upgrade reports and replicates the entries whose rows an insert has just replaced. The view lists the other hidden rows by itself.

**Rejected, not built.**

| Option | Why not |
|---|---|
| Never evict before the dependencies arrive | Joined segments wait for each other. Exact vectors would apply 39 backlogs in lockstep, which missed the 2 minutes on 40 hosts |
| Report such an eviction as open | Either resolution would delete a valid row |
| Capture the insert as a concurrent edit | A token holder's upsert would still start without the row |
| Refuse with `40001` | `READ COMMITTED` programs do not expect it, and a plain insert would get `23505` if the row were in the table |

**Tests.** `ProvisionalEvictionIT`, and `DependencyVectorWaitsTest`, whose test of the urgent channel asserted the hiding and was replaced.

**Cost.** A token call can wait behind a collision, for up to a minute without progress. An upsert of a provisionally evicted key fails. An
insert over a tombstone probes one more index, and a batch that overtakes another channel inserts one row for each awaited channel.
