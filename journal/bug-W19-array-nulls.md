# W19: statements failed under `array_nulls = off` or `standard_conforming_strings = off`

**Found by** two testers of clients, in the fixes of [L4](bug-L4-nested-order.md) and [L2](bug-L2-internal-writes.md), before their release.

**Symptom and cause.** Deletes failed with `22P02`, because the marks of `rowship.mark_delete` were array literals with nulls, parsed
under the session's setting. The first fix replaced one constant, and missed the stored marks of nested deletes. `ALTER TABLE` failed
with `2201B`, because PostgreSQL parses a function's regular expressions under the caller's setting too.

**Fix.** The marks are a list with empty elements. Each routine with a backslash in a plain literal sets `standard_conforming_strings`.

**Tests.** `InternalWriteIT`: two deletes, and a search of all installed routines for such literals.

**Cost.** None measured.
