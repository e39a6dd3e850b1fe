# S202: a restored or rebuilt parent admitted a retired office as active

**Found by** the tester of operator tools. The office's late edits replaced rows everywhere without a conflict, and it got new rows, also
after `--refuse-late-edits`.

**Cause.** Until a neighbor had delivered the retirement, admission used the restored table or `network.yaml`. The rows in `tree.json` could
only admit an office.

**Fix.** An office refuses a dialer whose row in `tree.json` is retired while its tree has it as active. `schema export` and an enrolment
carry the retired rows, and `join` writes them to that file. The tree itself does not change, so no token moves.

**Test.** `OutdatedTreeIT.restoredHeadOfficeRefusesTheChildThatItHadRetired`.

**Cost.** If all databases have lost the retirement, the operator must repeat it or delete `tree.json`.

**Second fix.** A restored child linked to its retired parent, which had missed both the move and its retirement, and took its late edits
at full rank. The same check now covers the office that it dials, and is in place before the first connection. The child then finds its new
parent as after any missed move. `OutdatedTreeIT.restoredChildRefusesItsRetiredParent` shows it.

**Remainder.** After the restore of a whole disk, nothing on it names the retirement. The case is `retirement_after_disk_restore`. No
rule of admission fixes it. Compare two histories in which hub-1 is down and hub-2 dials the head office:

1. The head office's disk is copied, hub-2 is retired while it is offline, only hub-1 learns of it, and the copy is restored.
2. The head office loses power at the time of that copy, and nobody is retired.

Both connected offices have the same state in both. In the second they must replicate, because one offline office may not stop the others.
So they also do in the first. Waiting for all neighbors only after a recognizable restore would miss disk snapshots, and would cut off all
children of a restored hub while one of them is offline. Demoting the edits afterwards would need a retraction of changes that other offices have
applied and edited further, which the protocol lacks.
