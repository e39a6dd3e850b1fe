# L20: false conflicts after a restore, although a neighbor has the log (first attempt)

**Found by** the tester of the fix for L20. A hub and the head office were restored. The backup's last five edits, which the hub had replaced
since, became losers, although a child with their log connected within 0.2 s of a child without it. The build before that fix fails too.

**Cause**, by reading. The hub stages the rows for the neighbor that cannot prove them. `StagedRowProof.requestSamples` asks only the offices
behind that neighbor. Another neighbor's proof only prevents later requests (`HistoryGuard.recordUnprovenChanges`).

**Attempt, reverted (7f249430).** `InitialClaims` kept each neighbor's first hello of the session. One that had changes which the office had
lost at its first handshake counted as the history that continued, and `StagedRowProof` asked it too, waiting up to 30 s. The case passed.

The tester of this fix found lost data. `office recover` empties a hub's log, so the head office counted as a continued history. Its sample
"proved" the rows that the hub had just copied from it, and had staged against a depot with the second history. The staged rows were deleted,
and an edit that had reached the head office was in no table and no conflict log. That is worse than false conflicts whose winners are right.

**Suggested correction**, not tried. A session that starts without rows has no continued histories, so record no neighbor's claims unless
`replication.hasRows()`. More generally, never use a continued history for a request of `recordDiscardedChanges`.

**Case.** `restore_with_late_proof` sets the order: the neighbor with the log starts after the hub has caught up from a rebuilt one.

Fixed since: see [bug-L20-lost-first-history.md](bug-L20-lost-first-history.md).
