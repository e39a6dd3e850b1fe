# C18: a replica trigger's `WHEN` clause stopped the upgrade

**Found by** the tester of clients, in the fix of [L2](bug-L2-internal-writes.md), before its release. With `IS DISTINCT FROM` on an
`hstore` column, the new agent repeated "operator does not exist".

**Cause.** That fix creates the trigger again from its printed definition, under the search path `pg_catalog`. `IS DISTINCT FROM`,
`NULLIF` and `CASE` cannot name their operator's schema. On `citext`, the comparison would silently have become that of `text`.

**Fix.** The path has the schemas of the operators on which the trigger depends. If the new trigger depends on any other function or
operator, the change is undone with a warning, so that an overload in such a schema cannot take the original's place.

**Test.** `InternalWriteIT.conditionKeepsAnOperatorThatItsTextCannotQualify`.

**Cost.** None.
