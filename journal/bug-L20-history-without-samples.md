# A memory rollback lost edits, and a restore made false conflicts

**Found by** the tester of known bugs, under a rebuilt hub. A rolled-back depot lost 100 of 200 edits, and a restored one got 10
false conflicts.

**Cause.** Only the neighbor was asked for history samples, and a rebuilt one has none for rows that were replaced. Without a
sample, the office staged its unproven changes only if it also lacked counters.

**Fix.**

- A neighbor that lacks the segments asks its connected neighbors and the head office (`RemoteSamples`). The rollback then halts,
  and the restore is proved.
- Unproven changes are staged also if no counter is missing, so one that is replaced becomes a conflict.
- A neighbor without rows claims nothing in its hello. If its first copy then brings changes of this office that it had not
  acknowledged before, the handshake is repeated.

**No fix exists for the rest.** Take two histories in which no reachable office has a sample. In one, the depot's changes were shipped
and then overwritten. In the other, different changes were shipped under the same IDs and overwritten. All reachable disks are equal
in both, but the first needs no conflict and the second needs one. The office cannot wait for an offline one without stopping
replication, so it logs the conflict, which is false in the first history.

**Failed attempt.** Staging without any exception failed `HaltIT.logsNoConflictForACompleteBackupWithoutASample`, which requires the
other answer for a cold backup under the head office. So a complete earlier incarnation is still only compared if the neighbor is the
head office. The same state after a memory rollback and a restart still loses a replaced edit.

**Test.** `RebuiltParentHistoryIT`.

**Cost.** A handshake can wait 5 s for samples, and each unproven history costs a scan of the tables.
