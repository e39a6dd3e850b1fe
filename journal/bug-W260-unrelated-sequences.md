# W260: sequences that feed no key got an office's range

Found by the tester of clients. Both variants were regressions from [L7](bug-L7-sequence-ranges.md). Inserts of the large
values into an `int` failed, and `lpad` silently cut them to one repeated receipt number.

| Trigger | Cause | Fix |
|---|---|---|
| A trigger sets `NEW.id` from one sequence and another column from a second | Both names in the function's text counted as proof of a use | `find_assigned_columns` follows assignments and variables from the sequence to the columns. A sequence that reaches only other columns is not guessed either |
| A key `(shipment_id, id)` and any sequence that no column names | Set-up guessed that each such sequence feeds `id` | Beside a key column that can keep the offices apart, only a name or a trigger counts |

Set-up still guesses for a key `(id, day)`, as 0.2.0 does for `id` alone, and takes `hibernate_sequence` for a source of keys.
Without a range, their keys would collide. The comment `rowship: local` excludes a sequence.

**Test.** `SequenceRangeIT`, with six forms of the assignment. **Cost.** Not measured: one more scan of the triggers' text.
