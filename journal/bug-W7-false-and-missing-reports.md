# W7: false conflicts, and orphans that were not reported

**Found by** the testers of conflicts, tokens and leads. False collisions and orphans are in [L1](bug-L1-provisional-eviction.md).

| Symptom | Cause | Fix |
|---|---|---|
| The office that changed an orphan's key stopped reporting it | Local writes are not queued | A local tombstone for an orphan queues a check of its table |
| `row_key` differed between offices | It was formatted in the session's time zone | A key with a time zone is formatted in UTC |
| A foreign key that was added during an exchange was not checked | The keys were read at its start | They are read under the final lock |
| A token move reopened an accepted orphan, and an acceptance hid a later loss of another parent | The ID follows from the change ID | The head office passes the resolution on to the new entry, and deletes it when the parents are back |
| The restore of the head office's dump deleted the acceptances at every office (found by the tester of the core) | The dump's orphans kept the foreign key from being created, which looked like a repair | The head office records the table's foreign keys with each orphan, and ends an acceptance only if they all still exist |
| An acceptance that arrived after the token had moved was not passed on (same tester) | The old entry was deleted at the move | It stays, hidden, while the moved entry is open |
| A second acceptance failed with `23505` if two offices had made the first (same tester) | The late office's logged winner outlived the acceptance | An acceptance logs no winner, which is the orphan itself |

Putting the foreign key into the ID was rejected, because offices of 0.2.0 would disagree. Only the head office writes, so the offices make no
conflicts in `rowship.resolution`; tokens cannot move without it anyway.

`two_key_changes` stayed until [change kinds](change-kinds.md). A key change ships as a delete and an insert, and neither a change nor a tombstone has a field that links them, so the
merger cannot tell it from two plain deletes, which it must resolve. Both rows are kept, and the deletes are logged. Two markers were designed
and not built. A reserved microsecond of the delete's time would leave one in a thousand plain deletes of 0.2.0 open, and all equal key changes.
A replicated marker row would add a change and a permanent tombstone to each key change and partition move, for a conflict whose two
resolutions both change nothing.

**Open.** Edits that arrive both demoted and through a retired depot's hub; a dump from an exported snapshot.
An accepted orphan still hides the loss of a second parent while the first is missing, or while the head office is unreachable.

**Tests.** `CollisionRecoveryIT`, `ProtectedViolationIT`. The foreign key during an exchange has none.

**Cost.** Deleting an orphan makes its office scan the table once. Other offices show a moved orphan as open until the head office's resolution arrives.

**A later race.** `HandoverIT` failed once under load: the merger had resolved a late edit's equal copy before `DuplicateLosers` saw it,
so the copy stayed in the view as resolved. `DuplicateLosers` now withdraws such a resolution too, and that test has a step for it.

## A loser behind a destroyed base stayed hidden while any office was offline

**Cause.** `LossDetector` reported nothing unless every active office had answered its probe.

**Fix.** After an incomplete probe, it reports the losers whose bases no answering office has, if each base's own office has answered or
is retired. An offline office can still have such a base, and the loser then becomes `superseded` if it was an ancestor. Merging one would be
wrong, so the merger still waits for all offices.

**Test.** `LostBaseIT`.

**Cost.** An ancestor can show as a conflict until that office returns.
