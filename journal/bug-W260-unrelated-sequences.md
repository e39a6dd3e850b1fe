# W260: sequences that feed no key got an office's range

Found by the tester of clients. Both variants were regressions from [L7](bug-L7-sequence-ranges.md). Inserts of the large
values into an `int` failed, and `lpad` silently cut them to one repeated receipt number.

| Trigger | Cause | Fix |
|---|---|---|
| A trigger sets `NEW.id` from one sequence and another column from a second | Both names in the function's text counted as proof of a use | `find_assigned_columns` follows assignments and variables from the sequence to the columns. A sequence that reaches only other columns is not guessed for a key that a trigger sets |
| A key `(shipment_id, id)` and any sequence that no column names | Set-up guessed that each such sequence feeds `id` | Beside a key column that can keep the offices apart, only a name or a trigger counts |

The tester of this fix broke its first version both ways. It followed a value through any expression, a reused variable and an
`INTO` list, and so renumbered local counters. It also stopped guessing a key's sequence that a trigger used for a revision too,
or that had the table's name in the singular. It now follows only unchanged copies, and those two guesses are back.

**Open as W262.** The catalog does not show which sequence an application calls. Set-up still guesses for a key `(id, day)`, as
0.2.0 does for `id` alone. Without a range their keys would collide, which is
worse than a failing insert. Beside another key column, it misses a sequence with an unrelated name, as 0.2.0 does.
An expression around a variable hides a trigger's key sequence, also as in 0.2.0; the case is `key_from_expression`.

**Test.** `SequenceRangeIT`. **Cost.** Not measured: one more scan of the triggers' text.

## W262: an initial value, and Hibernate's shared sequence

A second tester of clients found both.

| Trigger | Cause | Fix | Test in `SequenceRangeIT` |
|---|---|---|---|
| A trigger copies its key from a variable with an initial value, and rows collide | The initial value counted as a second assignment, which ended the search | A copy takes the last assignment before it | `followsAKeyThroughAVariableWithAnInitialValue` |
| `hibernate_sequence` feeds a local `int` key beside a replicated `bigserial`, and inserts fail after set-up | Since [W103](bug-W103-sequence-beside-default.md), it counts as a source of keys that have a default | If an `int` primary key without a default exists too, `init` and `table add` refuse until the use is declared | `refusesAHibernateSequenceThatMayAlsoFeedALocalIntegerKey` |

**Cost.** Such a schema needs one statement before set-up, which 0.2.0 did not. `join` is not refused: in a network that 0.2.0 has set up, the new
office gets the range, because without it rows could collide unnoticed.

**Open.** The tester of this fix ran the printed `COMMENT ON SEQUENCE` as plain SQL at the head office. `table add` passed, but the other offices gave the
sequence a range, and their inserts into the `int` key failed. Only the head office checks the obstacle, and each office guesses from its own catalog.
The message and the manual now say to use a migration. Sending the head office's declarations with `table add` would fix it, and was not tried.
The case is `sequence_declared_at_head`.
