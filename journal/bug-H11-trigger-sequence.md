# H11: a migration's trigger drew equal keys at each office

**Found by** a tester of applications.

**How it showed.** A migration added an insert trigger with `'PF' || nextval(...)` for a unique column. Each office drew `PF1`, and unrelated shipments evicted each other.

**Cause.** A migration checked only the sequences that a column names. `init` and `table add` also check those that a trigger names.

**Fix.** A migration checks those too, so it needs the sequence's declaration.

**Still open.** A sequence that a local table owns stays local, even if it is declared `ranged`. The obvious change is to list it among the possible uses of each replicated table. By reading, that breaks
`table remove` and `uninstall`: they keep a sequence's range while another table may use it, and `head_sequence` keeps the modes of removed tables. It needs a separate record of declared modes.

**Test.** `SequenceRangeIT.migrationNeedsADeclarationForTheSequenceOfANewTrigger`.
