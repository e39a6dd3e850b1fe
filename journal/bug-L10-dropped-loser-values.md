# L10: DROP COLUMN destroyed the values of open losers

**Found by** the tester of schemas: after `DROP COLUMN`, an open loser's value was in neither `conflict` nor `discarded_value` if
the loser's origin was retired, rebuilt, or had not yet received the winner.

**Cause.** Only the origin saved a loser's values. The same held for values that the head office had not received, so those were
lost if only the hub still had them.

**Fix.** The head office saves every open loser that it has. Another office saves its own losers, the open ones for which the head
office lacked the loser or the winner, and the unseen rows of its whole subtree. `discarded_entry` is replicated with older
releases and cannot gain a column, so an entry that another office saves names the origin in `row_key._origin`. The view removes
that key and the duplicates.

**Rejected.** Saving every loser at every office writes 40 copies in a network of 40. A deterministic entry ID would merge them,
but only 44 bits of an office's range are free, and a million entries would collide in 3% of networks.

**Test.** `DiscardedValuesIT`.

**Cost.** Usually two entries for a loser, and one for each level of the tree for an unseen value. A migration that drops a column
scans the table and its tombstones once more at each office. The view groups its rows. An office of 0.2.0 shows the duplicates.

**Late values.** A value was still lost if its change reached the parent after the migration, and the origin lost its disk before it ran
that. The fix of [L165](bug-L165-retired-edit-of-removed-table.md) keeps it.

**Open.** That fix needs a record that 0.2.0 did not write. The case is `late_value_after_upgrade`.
