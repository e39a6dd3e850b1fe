# L20: false conflicts after a restore, although a neighbor has the log (open)

**Found by** the tester of the fix for L20. A hub and the head office were restored. The backup's last five edits, which the hub had replaced
since, became losers, although a child with their log connected within 0.2 s of a child without it. The build before that fix fails too.

**Cause**, by reading. The hub stages the rows for the neighbor that cannot prove them. `StagedRowProof.requestSamples` asks only the offices
behind that neighbor. Another neighbor's proof only prevents later requests (`HistoryGuard.recordUnprovenChanges`).

**No fix was tried.** A later proof could delete the staged rows that it covers. The winners are right.

**Case.** `restore_with_late_proof` sets the order: the neighbor with the log starts after the hub has caught up from a rebuilt one.
