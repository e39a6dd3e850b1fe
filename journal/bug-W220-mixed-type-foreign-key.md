# W220: a foreign key between different types gave false orphans, in quadratic time

**Found by** the tester of the core. A `text` child of a `char(8)` parent with a padded value, or a `timestamp` child of a `timestamptz` parent outside UTC,
was an orphan at each receiver. With a `char(8)` child of a `varchar(8)` parent, `wait` timed out after an import of 50,000 rows.

**Cause.** The check named the constraint's operator without its operand types, so the parser chose another one, which cast the parent. It also ran in UTC
unless a `CHECK` or a function needed the database's time zone.

**Fix.** Both operands are cast to the operator's types, as in PostgreSQL's own check. The tester of this fix found the same mistake in `conflict set-aside`,
which removed valid rows, in the cascade trigger, and by reading in the search for a missing parent. They now cast too.

**Reverted.** The first version also compared timestamps in the database's time zone. That made false orphans for sessions in UTC, and offices in different zones disagreed.

**Test.** `MixedTypeReferenceIT` and `FixScriptIT`. Without the fix, it had two false orphans, and read 4,504,500 entries to check 3,000 rows.

**Open as W221.** PostgreSQL checks such a `timestamp` in the writing session's time zone, which a change does not carry. If that is not UTC, the row counts as an orphan.

**`conflict set-aside`** compared in UTC, while the migration validates the foreign key in the head office's time zone. It removed valid rows, and left
the office blocked. It now uses the zone in which the script ends. The first version read only Rowship's own setting, and its tester showed that it
removed valid rows if the script set another. By reading, that remains for a script that changes its zone again after the constraint (`MixedTypeReferenceIT.setsAsideOnlyTheTimestampWithoutAParentInTheMigrationsTimeZone`).

**Cost.** Not measured.
