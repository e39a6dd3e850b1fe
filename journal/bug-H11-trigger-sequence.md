# H11: a migration's trigger drew equal keys at each office

**Found by** a tester of applications.

**How it showed.** A migration added an insert trigger with `'PF' || nextval(...)` for a unique column. Each office drew `PF1`, and unrelated shipments evicted each other.

**Cause.** A migration checked only the sequences that a column names. `init` and `table add` also check those that a trigger names.

**Fix.** A migration checks those too, so it needs the sequence's declaration.

**Test.** `SequenceRangeIT.migrationNeedsADeclarationForTheSequenceOfANewTrigger`.

## The declaration of a local table's sequence

**Found by** the tester of the documented limits. `COMMENT ... 'rowship: ranged'` did nothing if a local table owned the sequence, so both offices drew 1.

**Fix.** Such a sequence counts as a possible source of each replicated key. The obvious change, to do so for each sequence with a known mode, would have kept the range of each removed
table, because `head_sequence` keeps inferred modes. It now records whether a mode was declared. `table remove` restores the column, and the same migration gives a declared sequence a range again, since another table may get its
values. A narrow column of the local table is an obstacle, and an upgrade leaves such a sequence as it is.

**Wrong first version.** It kept Rowship's default after `table remove`, so an identity was lost for good, and it ignored narrow references at an upgrade. The tester of this fix found both.

**Still open.** Without a declaration, nothing can be decided from the catalog: `ticket (id bigserial)` beside `item (id bigint)` looks like a local audit table beside a natural key.
Refusing each such pair would refuse nearly each schema that has a local table.

**Test.** `SequenceRangeIT.declaredSequenceOfALocalTableGetsARangeAndKeepsItAfterARemoval`. **Cost.** Not measured.
