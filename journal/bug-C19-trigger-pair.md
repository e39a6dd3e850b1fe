# C19: an evicted row never returned beside two trigger functions

**Found by** the tester of clients, in the fix of [L2](bug-L2-internal-writes.md), before its release. One function inserted into a
local copy and another deleted from it. The eviction was hidden from the second, so the return violated the copy's key.

**Cause.** A delete trigger counted as having an insert counterpart only if both had the same function.

**Fix.** It also counts if the insert functions name each table that it writes and each routine that it calls. Showing removals
whenever the table has any insert trigger was rejected: an audit trigger would let a cascade delete local rows again.

**Test.** `InternalWriteIT.separateFunctionsForOneLocalTableBothSeeAnEviction`.

**Cost.** None.

## The text search was wrong in both directions

**Found by** the next tester of clients. A pair that used two helpers, or had "update customer" in a comment, still blocked the return. A
trigger that audited and also cascaded saw the eviction and deleted local rows, if their table had a non-ASCII name or was in dynamic SQL.
Under `standard_conforming_strings = off`, the patterns made each `ALTER TABLE` fail.

**Fix.** Both sides are now reduced to the tables that they write, through all functions that they call and without comments. Dynamic SQL
counts the tables in its literals and arguments. An unknown target hides the removal, because a blocked return loses nothing.

**Open.** One function that both maintains a copy and cascades has no right answer. A function that is replaced counts only after the
table's next `ALTER TABLE`.

**Test.** `TriggerPairIT`.

**Equal names.** The tester of this fix paired a cascade into `crm.entry` with an insert into `audit.entry`, so an eviction deleted
local rows. A name that several relations have now keeps its schema. `TriggerPairIT` has both directions.
