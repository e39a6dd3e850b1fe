# C19: an evicted row never returned beside two trigger functions

**Found by** the tester of clients, in the fix of [L2](bug-L2-internal-writes.md), before its release. One function inserted into a
local copy and another deleted from it. The eviction was hidden from the second, so the return violated the copy's key.

**Cause.** A delete trigger counted as having an insert counterpart only if both had the same function.

**Fix.** It also counts if the insert functions name each table that it writes and each routine that it calls. Showing removals
whenever the table has any insert trigger was rejected: an audit trigger would let a cascade delete local rows again.

**Limit.** This is a text search, so a pair with dynamic SQL needs `rowship.is_internal_write()` in its `WHEN` clause.

**Test.** `InternalWriteIT.separateFunctionsForOneLocalTableBothSeeAnEviction`.

**Cost.** None.
