# H14: an eviction ran a cascade by `UPDATE` or dynamic SQL

**Found by** the tester of the documented limits.

**How it showed.** One replica trigger function wrote an audit row and set a local table's reference to null, or deleted by `EXECUTE`. It saw an eviction, and the row's return did not undo it.

**Cause.** [The analysis](bug-C19-trigger-pair.md) compared only the sets of written tables. A function that also gets inserts has the same set for both.

**Fix.** It now reads each statement. A dynamic `DELETE` needs an `INSERT` into the same table. An `UPDATE` that reads only `OLD`, or overwrites the column by which it finds its rows,
needs a counterpart that can run for an insert. Other triggers are refused. One from an earlier release no longer sees removals, from the upgrade on: a total that
counts twice can be computed again, and a lost reference cannot.

**Rejected, not built.** Refusing each function for inserts and deletes that lacks `is_internal_write()`: that is exact, but refuses each ordinary total. Trying the delete and the
insert in a savepoint: tuple counters do not show whether an update was undone.

**Wrong first version.** The tester of this fix found valid triggers refused: `SET (n, s) = ...`, array elements, separate counters for inserts and deletes, and a dirty flag behind a variable.
After an upgrade, such a total missed an eviction. Any update of the same table now counts as a counterpart, and only a delete or an overwritten reference hides removals.

**Still open.** It is a text search. It misses a function that is replaced later, `MERGE`, a statement that also names `NEW`, and a cascade into a table that an insert trigger also writes.

**Test.** `MixedTriggerIT`. **Cost.** A longer catalog query in `ALTER TABLE` on a table with replica triggers. Not measured.
