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

**Open.** A function that is replaced counts only after the
table's next `ALTER TABLE`.

**Test.** `TriggerPairIT`.

**Equal names.** The tester of this fix paired a cascade into `crm.entry` with an insert into `audit.entry`, so an eviction deleted
local rows. A name that several relations have now keeps its schema. `TriggerPairIT` has both directions.

**Unqualified names.** The next tester found that `public.office` and `office` then counted as two tables, also if the second relation of that
name was Rowship's. A total kept an evicted row. Only the application's tables count now, and a name without a schema is resolved by the
search paths of the routines and the database. `TriggerPairIT` has ten such pairs.

## One delete trigger that copies and cascades

**Cause.** It must not see the removal, so the copy keeps its row, and the insert trigger violates the copy's key at the return.

**Fix.** An insert trigger whose tables only such triggers clean gets the condition too. A return that fails with a unique violation is
repeated without that trigger, and an update follows, since the row can have been evicted with new values. Hiding each return would be wrong
for a row that was evicted on arrival.

**Test.** `InternalWriteIT.rowReturnsPastATriggerThatCopiesAndCascades`. **Cost.** Such rows return one at a time, in three attempts.

**Open.** A function that also gets inserts sees the removal and cascades (`trigger_copies_and_cascades`). A total raises no error, so it counts
a return twice, and an edit of the evicted row is applied as an insert. One call either runs all of a function or none of it. Suppressing only the
cascade needs triggers of Rowship's on the application's local tables, which the agent need not own.

## Such triggers are refused

No choice is right for a delete trigger of which the return undoes only a part. Hiding both the removal and the return needs the last values that each trigger saw,
and a delete that no row is left for if the row never returns. So set-up, `table add`, migrations and the event trigger refuse it, and name the remedy: split it, or
decide with `rowship.is_internal_write()`. The analysis now also tells the verbs apart, so a trigger that only audits beside its cascade is still accepted.

An upgrade does not refuse an existing trigger, nor does the replay of an old migration, since either would stop an office. `doctor` reports it, and the changelog has the step.

**Limit.** Within one function, `UPDATE note SET customer_id = NULL` and `UPDATE total SET n = n - 1` differ only in their meaning, and dynamic SQL has no
known verb. Refusing every undeclared function for inserts and deletes would refuse the ordinary total and audit triggers.

**Test.** `MixedTriggerIT`.
