# W272: an orphan stayed open after its local parent was inserted

**Found by** a tester, by reading. At an idle office, the report stayed until the next replicated change or the hourly pass.

**Cause.** Only replicated changes start a pass, and a local table's inserts are not captured.

**Fix.** While a table with a local parent has an orphan, each refresh of the definitions starts a pass.

**Test.** `ConstraintIT.clearsAnOrphanWhoseLocalParentIsInsertedAtAnIdleOffice`.

**Cost.** One catalog query every 10 s, and a pass every 10 s while such an orphan exists. `wait` does not wait for that pass.
