# W17: Django's `loaddata` fails on a key's sequence (open)

**Found by** the tester of clients. `loaddata` ends with `setval(sequence, max(id))`, which fails with `22003` and rolls back. Release
0.2.0 did so for `bigserial`, and the fix of [L7](bug-L7-sequence-ranges.md) extends it to identity keys. For those it is a regression: the case passes on 0.2.0,
whose identity sequences gave each office the same values.

**Cause.** The range is the sequence's bounds. Without them, that call would move the sequence into another office's keys.

| Not built | Why |
|---|---|
| A second, unbounded sequence for `pg_get_serial_sequence` | Programs also call `nextval` on that name, and would get another office's keys |
| A sequence that the column does not own, so that `pg_get_serial_sequence` is null | `nextval` of that name would return null |
| No bounds, and a trigger that refuses the keys drawn after such a `setval` | A sequence does not show which values it gave. A pool's reserved keys and keys for other tables would pass, and replace unrelated rows |

The manual shows how to remove the range where nothing calls `nextval`, and `SequenceRangeIT.sequenceThatIsDeclaredLocalAcceptsAnyKey` runs that.

**Built and removed.** Commit b3b1bf7e added `pg_catalog.setval(text, bigint, boolean)`, which ignored a value outside the range, and
`loaddata` passed. Its tester found that a plain literal selects that overload too. So an SQL-body function no longer bound its sequence
at creation, and set another schema's. With default privileges, a dump also had the overload's ACL without the function, and its
restore failed. No other argument type attracts Django's `text` but not a literal. A refused `loaddata` is the smaller fault.

**No setting of the sequence can fix it.** For an empty table, Django calls `setval(sequence, 1, false)`, and otherwise passes `max(id)`, which is equal
at converged offices. A sequence that accepts the first call returns 1 next at each office, whatever its increment, bounds or `CYCLE`. So the
sequence that `pg_get_serial_sequence` names either refuses the call, or gives two offices one key as soon as a client calls `nextval` on it. The
catalog does not show whether a client does, which is why the operator has to declare it.
