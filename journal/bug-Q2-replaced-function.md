# Q2: replacing a generated column's function made copies differ

**Found by** the testers of applications and of public reports. An offline row was 120 at its origin and 122 elsewhere, and only `verify` noticed.

**Cause.** The DDL guard skips its function check in a migration, and the migration's own checks compared only the table's definition.

**Fix.** `FunctionDependents` records the definitions of all functions that each generated column, index, check and partition key reaches, before the script
or after the statement that created the object. An object that survives with other definitions refuses the migration. Calls in a string body are followed by
name, so dropping, renaming or overloading a callee counts too. A check's identity includes those definitions, so one that is created again is new.

A tester of the fixes found that the first version also refused a new function or operator that merely shared a name with a word of a body. A new match now counts only
if it overloads an earlier one with as many arguments. Schemas that the body cannot reach, and white space, are ignored.

**Rejected.** Recomputing at each office: PostgreSQL 15 has no `SET EXPRESSION`, an office of release 0.4.0 would not do it, and a new unique key needs the
handling of a new index. Dropping and creating the object gets all of that from the existing paths.

**Test.** `ScriptEffectsIT.refusesScript` and `recomputesAColumnThatIsCreatedAgainAfterItsFunction`.

**Open.** Replacing an overload or an operator that a string body only seems to call is still refused. An index that only another office has is not rebuilt. Copies that already differ stay so until the column is created again.
