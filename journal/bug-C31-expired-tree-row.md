# C31: a saved row of `tree.json` outlived its change

**Found by** a tester of the fix for [C7](bug-C7-outdated-tree.md).

**Symptom.** All databases were restored to before a depot's move. The head office admitted the depot while the hub still counted it,
and `rowship wait` failed.

**Cause.** A restored office admits a child by its saved row until the child delivers that row again. A child that has lost it too never
does.

**Fix.** Once the child states that it has merged its other neighbors, and lacks the row's change, the office deletes the saved row.
It then refuses the child, and refers it to the parent in the table.

**Rejected.** Deciding by the child's hello: its own children may still have the change.

**Test.** `OutdatedTreeIT.depotReturnsToItsHubOnceNoDatabaseHasItsMove`.

**Cost.** None measured.
