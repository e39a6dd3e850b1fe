# W102: a retired office's delete outranked the row that the same statement wrote

**Found by** the tester of operator tools. After `UPDATE line SET line = line - 1`, rows that only that office had were losers.

**Cause.** Late edits rank by their edit times, and a delete gets its time after its statement.

**Fix.** `LateEditOrder` dates each late edit after its base, if that has arrived on the same link.

**Rejected.** Keeping the base: the network can have either its original or its demoted copy, and offices would disagree on which.

**Test.** `HandoverIT.keepsNewRowsWhoseKeysOneStatementHasFreedAndWritten`.

**Cost.** Such a row's edit time is that of the delete. Beyond 100,000 late edits, it can be that of a later one.
