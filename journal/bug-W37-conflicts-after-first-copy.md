# W37: applications saw no conflicts after a first copy

**Found by** an intermittent failure of `ProvisionalEvictionIT`, which locks rows soon after the cluster starts.

**Symptom.** At a new or rebuilt office, `rowship.conflict` was empty for all roles but superusers, and `resolve_conflict` found no
conflict, for as long as any transaction held a lock on a replicated table.

**Cause.** The view hides the conflicts of a table with active row security. The first copy's guard is row security, and its removal
needs an exclusive lock. The removal also stopped at the first locked table, so the later ones kept their policies.

**Fix.** `readable_table` ignores the guard's row security, and each attempt at the removal starts at another table.

**Rejected.** Trying every table in each attempt. The tester of this fix locked 30 tables, and the first copy then took minutes to end.

**Wrong guess.** That the provisional row had returned or had been reported. The test's own queries ran as the superuser and saw it.

**Test.** `GuardRemovalIT`.

**Cost.** None measured. A table with row security of its own hides its conflicts from its owner too until the guard is removed.
