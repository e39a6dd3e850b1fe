# S301: a failed write of `tree.json` was not repeated

**Found by** the tester of operator tools, by reading. After a briefly full disk, the file could lack a retirement, which a later restore
would then undo ([S202](bug-S202-lost-retirement.md)).

**Cause.** The file was written only when a row changed.

**Fix.** Each refresh of the tree repeats a failed write.

**Test.** `OutdatedTreeIT.savesARetirementAfterAFailedWrite`. There is no cost.
