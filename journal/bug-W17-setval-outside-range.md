# W17: Django's `loaddata` fails on a key's sequence (open)

**Found by** the tester of clients. `loaddata` ends with `setval(sequence, max(id))`, which fails with `22003` and rolls back. Release
0.2.0 did so for `bigserial`, and the fix of [L7](bug-L7-sequence-ranges.md) extends it to identity keys.

**Cause.** The range is the sequence's bounds. Without them, that call would move the sequence into another office's keys.

| Not built | Why |
|---|---|
| A second, unbounded sequence for `pg_get_serial_sequence` | Programs also call `nextval` on that name, and would get another office's keys |
| An overload of `setval` for `text` | It would change each call in the database, and needs a schema on every application's path |

The manual shows how to remove the range where nothing calls `nextval`, and `SequenceRangeIT.sequenceThatIsDeclaredLocalAcceptsAnyKey` runs that.
