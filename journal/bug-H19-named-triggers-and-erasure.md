# H19: an unlogged row of a named trigger, and a protected row's loser after an erasure

**Found by** the tester of the documented limits.

## A deferred trigger that the caller fires by name

**Cause.** Two markers, which are deferred triggers too, enclose a resolution's deferred triggers. `SET CONSTRAINTS name IMMEDIATE` fires the user's trigger and leaves the markers pending.
The reverse failed too: `ALL IMMEDIATE` and then `name DEFERRED` fired the markers early.

**Fix.** A resolution defers its markers. While they are pending, a write from within a trigger is logged if the running query or its call stack has such a `SET CONSTRAINTS`. That can log a row too many, if
one query string also has an unrelated cascade, and with several resolutions it names the last.

**Rejected, not built.** Keeping the marker until the commit logs each later edit of the caller as replaced by the resolution. Firing the deferred triggers inside the call breaks a check that spans several resolutions.

**Test.** `ResolutionIT.logsTheRowsOfDeferredTriggersThatTheCallerNames`. **Cost.** One more `current_setting` for each captured update or delete. Not measured.

## The erasure

**Cause.** Retention keeps a protected row's resolved loser, because a snapshot transfer needs its version. It kept the values too.

**Fix.** It clears them. The entry then travels as a losing delete with the same stamp, and comparisons already omit resolved losers.

**Test.** `ProtectedErasureIT`. **Cost.** One more probe for each expired resolution in each pass.
