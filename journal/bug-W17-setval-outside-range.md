# W17: Django's `loaddata` failed on a key's sequence

**Found by** the tester of clients. `loaddata` ends with `setval(sequence, max(id), true)`, which failed with `22003` and rolled back.
Release 0.2.0 did so for `bigserial`, and the fix of [L7](bug-L7-sequence-ranges.md) extended it to identity keys.

**Cause.** The range is the sequence's bounds. Without them, that call would move the sequence into another office's keys.

**Fix.** An overload `pg_catalog.setval(text, bigint, boolean)` calls the built-in function, and ignores only its refusal of a value
outside an office's range. Dumps and `pg_upgrade` omit it, so the agent creates it again at its start.

| Not built | Why |
|---|---|
| A second, unbounded sequence for `pg_get_serial_sequence`, or none | Programs also call `nextval` on that name, and would get another office's keys or null |
| The overload in `public` | Not each search path has that schema, and the application's schema dumps would contain it |
| An overload with two arguments | The stamp trigger's calls with a literal name would resolve to it. That form is still refused, before anything changes |

**Test.** `SequenceRangeIT.sequenceResetOfDjangoKeepsTheRange`.

**Cost.** Each such call in the database is a PL/pgSQL call with a subtransaction (not measured). A view that calls it must be dropped
before `uninstall`.
