# C31: a saved row of `tree.json` outlived its change

**Found by** a tester of the fix for [C7](bug-C7-outdated-tree.md).

**Symptom.** All databases were restored to before a depot's move. The head office admitted the depot while the hub still counted it,
and `rowship wait` failed.

**Cause.** A restored office admits a child by its saved row until the child delivers that row again. A child that has lost it too never
does.

**Fix.** Once the child states that it has merged its other neighbors, and lacks the row's change, the office applies what the child has
and deletes the saved row. If the table names another parent, it refuses the child and refers it there.

**Rejected.** Deciding by the child's hello: its own children may still have the change.

**Regression.** The first version deleted the row before the child's changes were applied. The tester of fixes showed that this expelled
for good a child that had only an earlier row of itself, such as that of its join.

**Tests.** `OutdatedTreeIT.depotReturnsToItsHubOnceNoDatabaseHasItsMove` and `keepsSavedRowUntilTheChildHasDeliveredItsEarlierOne`.

**Cost.** None measured.
