# W220: a foreign key between different types gave false orphans, in quadratic time

**Found by** the tester of the core. A `text` child of a `char(8)` parent with a padded value, or a `timestamp` child of a `timestamptz` parent outside UTC,
was an orphan at each receiver. With a `char(8)` child of a `varchar(8)` parent, `wait` timed out after an import of 50,000 rows.

**Cause.** The check named the constraint's operator without its operand types, so the parser chose another one, which cast the parent. It also ran in UTC
unless a `CHECK` or a function needed the database's time zone.

**Fix.** Both operands are cast to the operator's types, as in PostgreSQL's own check. A foreign key whose operator is not immutable selects the database's time zone.

**Test.** `MixedTypeReferenceIT`. Without the fix, it had two false orphans, and read 4,504,500 entries to check 3,000 rows.

**Limit.** PostgreSQL checks such a `timestamp` in the writing session's time zone, which a change does not carry. If that is not the database's, the row is reported.

**Cost.** Reading the application's settings also scans `pg_constraint`. Not measured.
