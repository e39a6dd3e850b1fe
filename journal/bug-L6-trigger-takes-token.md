# L6: an insert whose trigger deleted the row took the token

**Found by** the tester of tokens.

**How it showed.** An office without the token inserted a row that its `AFTER INSERT` trigger deleted. Both that insert and the
next one committed, and the holder's saved row became a loser.

**Cause.** The stamp names this office as the holder of each inserted row, and the insert's guard runs at the end of its
statement. The nested delete was captured first, and stored a tombstone with that unchecked holder, which the guard then trusted.

**Fix.** A delete that replaces a tombstone runs the insert's guard on the replaced one, in the statement that replaces it, so no
transfer can come between. If the key had none, the insert's guard ignores the nested delete's tombstone and requires the right
to create the first token. It recognizes such a key by version 1, so the stamp trigger of a protected table now always looks up
the tombstone.

**Argued and not built.** Checking each delete of a transaction's own row as a first token would refuse a holder that has
inserted over its tombstone. A setting that records unchecked inserts could be reset by the application.

**Test.** `NestedStatementIT.deletingAnInsertedRowTakesNoToken`.

**Cost.** One more index probe for each insert into a protected table; not measured.
