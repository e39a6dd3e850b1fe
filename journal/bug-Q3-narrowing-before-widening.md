# Q3: a narrowing before a widening made copies differ

**Found by** the tester of applications. An offline 3.555 became 3.600 only at its origin.

**Cause.** `StepPlanner` compares a column's first and last type, but stored rows pass through each type between them.

**Fix.** `TypeHistory` reads the types after each statement. Each must be a widening of the first, and none may have a larger scale than the first and the last:
`int` to `numeric(14, 2)` to `numeric` stores 5.00, where a converted change has 5. A column that the script drops is exempt.

**Test.** `ScriptEffectsIT.refusesScript` and `acceptsChangesThatKeepAllValues`.

**Cost.** One query for each statement, which took 8 ms with 300 tables on an overloaded machine.
