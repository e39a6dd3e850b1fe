# W18: the upgrade renumbered each office's own invoices

**Found by** the tester of clients, in the fix of [L7](bug-L7-sequence-ranges.md). With the key `(depot, number)` and the sequence
`invoice_seq`, number 1 was followed by 2252437418229743.

**Cause.** The name `TABLE_seq` bound a sequence to the only number of a composite key.

**Fix.** The upgrade and migrations follow that name only if the number is the table's identifier, or the other columns are dates.

**Open.** Set-up still assigns the range, because a text column need not name the office, and equal keys would replace each other.

**Test.** `SequenceRangeIT.upgradeAssignsTheMissingRanges`.

**Cost.** An upgraded key such as `(region, number)` gets no range until its sequence is `OWNED BY` the column.
