# H5: keeping all losers deleted rows that were saved after the conflict

**Found by** a tester of applications.

**How it showed.** Two offices created one customer, and a shipment was then booked on the winner. `conflict resolve --all --keep loser` deleted the winner, whose foreign key
deleted the shipment at every office. The command exited with 0. The manual's SQL statement did the same, and always failed if a row had two losers (part of V7).

**Cause.** The bulk resolution looked only at the conflict's own row (`edited_again`). Keeping a losing delete or an evicted row deletes the winner, with all its cascades.

**Options.**

- Skip every delete and eviction, as the console's unpreviewed scope does. That breaks the documented use for the many conflicts without dependents.
- Look for referencing rows beforehand. That misses triggers, and a child that is inserted between the check and the delete.
- Compare each cascaded row's time with the conflict's. That is needless: the losing office's own cascade has already replicated, so each remaining child is one that it had not seen.
- Judge by the effect, in the transaction. This was chosen.

**Fix.** `SideEffects` fires the deferred triggers, and reads the rows that the resolution has logged as replaced. No log has local tables, so it compares their counts in
`pg_stat_xact_user_tables`. A destructive batch is rolled back and bisected, and the single conflict is skipped. The command reports further rows that it does replace.
The manual's statement leaves out deletes and evictions, and takes one loser for each row.

**What remains.** With `track_counts = off`, changes of local tables go unnoticed. A losing update whose trigger changes only a local table is kept, like any update of that row.

**Test.** `CascadingResolutionIT`.
