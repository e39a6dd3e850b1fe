# L7: sequences gave two offices the same key

Found by the testers of schemas, clients, operator tools and leads. Unrelated rows got one key, so one of them left the table
for the conflict log.

| How it showed | Cause | Fix |
|---|---|---|
| `nextval` of any identity key returned 1 at each office | The identity's replacement sequence was created after the ranges were assigned | It gets its range at once. It also keeps the increment and the privileges, which it had lost |
| One identity key hid all unowned sequences | A null in `NOT IN` | The link is a join |
| A sequence that a migration attached had no range | Migrations did not look | Each office assigns it. The head office refuses one that cannot get a range |
| The sequence of a key `(id, day)` had no range | Only single-column keys were matched | A composite key's identifier, only number, or a column that the sequence names is matched too |
| `table remove` restarted a sequence that another table used | It did not look for other users | Such a sequence keeps its range |
| The fix script's `row_id` matched unrelated rows, in `table add` and in adoption | `bigserial` numbers from 1 in each database | An existing row's key is a hash of its values and its number among equal rows |
| `table add` at a head office of 0.1.0 broke an `int` key at upgraded offices (found by the tester of drivers) | The replay relied on a check that 0.1.0 lacks | A sequence that feeds a narrow column gets no range |

`next_key()` for `row_id` was the first idea. It does not exist before `join`, and it would double each row that two offices
have in common. Counting equal rows with an upsert needs no second pass, but is quadratic in the number of equal rows.

Migrations and the upgrade assign a range only where a dependency, a trigger or the conventional name shows the sequence's use.
Set-up also guesses, but there the operator reads its report first. A guess in a migration would break a new local table.

`table remove` and `uninstall` also failed after a key's sequence was renamed (part of C10), because the stored default names it
as text. They now fall back on the column's owned sequence.

**Tests.** `SequenceRangeIT`, which includes an upgrade from 0.2.0.

**Cost.** The fix script rewrites a table without a key twice instead of once. A migration runs two more catalog queries.
