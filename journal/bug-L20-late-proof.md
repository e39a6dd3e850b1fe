# L20: false conflicts after a restore, although a neighbor has the log

**Found by** the tester of the fix for L20. A hub and the head office were restored. The backup's last five edits, which the hub had replaced
since, became losers, although a child with their log connected within 0.2 s of a child without it. The build before that fix fails too.

**Cause**, by reading. The hub stages the rows for the neighbor that cannot prove them. `StagedRowProof.requestSamples` asks only the offices
behind that neighbor. Another neighbor's proof only prevents later requests (`HistoryGuard.recordUnprovenChanges`).

**Fix.** `InitialClaims` keeps each neighbor's first hello of the session. One that had changes which the office had lost at its first
handshake has the history that continued. Had it connected first, nothing would have been staged. `StagedRowProof` asks it too, for the
IDs in that hello only, since it may have got others from this office.

**Tests.** `RebuiltParentHistoryIT.restoreMakesNoConflictIfTheNeighborWithTheSampleConnectsLast` and `InitialClaimsTest`. The former case
`restore_with_late_proof` passed.

**Cost.** At an office that has lost changes, unproven rows are published up to 30 s later while a neighbor is offline.

**Remainder.** The false conflicts remain if that neighbor connects later (case `restore_with_offline_proof`), or if the agent restarts
between its catch-up and the proof. An unlimited wait would hide true conflicts for as long as one depot is offline. The winners are right.
