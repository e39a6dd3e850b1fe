# C130: a collision under another type's operator class blocked both channels

**Found by** the tester of the core. Two offices saved `'A1'` and `'A1 '` in a `varchar` column with a unique index of `bpchar_ops`.

**Cause.** The search for colliders named the index's operator, which the parser resolved again from the column's type, to that of `text`.

**Fix.** A term is cast to its operator class's type if other types are binary-coercible to it.

**Test.** `CollisionRecoveryIT.rowsCollideByTheOperatorClassOfTheirIndex`. **Cost.** None.
