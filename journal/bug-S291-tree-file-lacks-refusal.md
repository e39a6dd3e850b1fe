# S291: `tree.json` lacked a retirement or its refusal of late edits

**Found by** the tester of the fix for S202. A restored parent took edits from an office that was retired with `--refuse-late-edits`.

| Cause | Fix |
|---|---|
| The backup had a retirement that accepts late edits, and the file did not store the later refusal | The file stores it, and admission checks it |
| The saved row of a move that every database had lost was never replaced | A retirement or refusal always replaces a saved row without it |
| `join --keep-database` did not import the retirements | It imports them |

**Tests.** `OutdatedTreeIT.restoredHeadOfficeKeepsTheRefusalOfLateEditsAfterALostMove` and `restoredHeadOfficeRefusesTheChildThatItHadRetired`.

**Cost.** To accept late edits after all databases have lost their refusal, the operator must delete `tree.json`.

**Remainder** (S202). `join` deletes the file, and has no retirements to import with `--ca` and without `--schema`.
