# W18: set-up and the upgrade renumbered each office's own invoices

**Found by** the tester of clients, in the fix of [L7](bug-L7-sequence-ranges.md). With the key `(depot, number)` and the sequence
`invoice_seq`, number 1 was followed by 2252437418229743.

**Cause.** The name `TABLE_seq` bound a sequence to the only number of a composite key.

**Fix.** That name counts only if the number is the table's identifier, or one of its unique indexes has only dates beside it. A first
fix applied a similar rule to the upgrade and migrations only, and overlooked a `depot` with a foreign key.

**Tests.** `SequenceRangeIT.numbersBesideAnotherKeyColumnStayLocal` and `upgradeAssignsTheMissingRanges`.

**Cost.** As in 0.2.0, a key such as `(region, number)` gets no range until its sequence is `OWNED BY` the column. The catalog cannot tell a
region from a depot, so set-up warns.
