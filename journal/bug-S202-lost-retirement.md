# S202: a restored or rebuilt parent admitted a retired office as active

**Found by** the tester of operator tools. The office's late edits replaced rows everywhere without a conflict, and it got new rows, also
after `--refuse-late-edits`.

**Cause.** Until a neighbor had delivered the retirement, admission used the restored table or `network.yaml`. The rows in `tree.json` could
only admit an office.

**Fix.** An office refuses a dialer whose row in `tree.json` is retired while its tree has it as active. `schema export` and an enrolment
carry the retired rows, and `join` writes them to that file. The tree itself does not change, so no token moves.

**Test.** `OutdatedTreeIT.restoredHeadOfficeRefusesTheChildThatItHadRetired`.

**Cost.** If all databases have lost the retirement, the operator must repeat it or delete `tree.json`.

**Remainder.** After the restore of a whole disk, nothing on it names the retirement. A restored child also still dials its retired parent.
The case is `retirement_after_disk_restore`.
