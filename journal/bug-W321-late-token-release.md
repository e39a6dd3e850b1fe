# W321: a retired office's token release becomes a conflict

**Found by** the tester of recorded histories. Release 0.2.0 has it too. No row is wrong or lost.

**Cause**, by reading. `LateEditSession.demoteChanges` demotes each change of a user's table, also a release, and removes its base.

**Fixed** with [change kinds](change-kinds.md). The case is `late_token_release`.

## A release that arrives after a later edit

The merger compared the release with the row in the table, so any edit after the revocation left a false conflict. A release in a snapshot names no base, and
a demoted one has no version, so the stamps cannot tell a bare release from one that carries a late edit.

| Option | Verdict |
|---|---|
| Resolve each losing release | It can be the only copy of a late edit |
| Flag a release whose base was already replaced | A snapshot has no base |
| Record a digest of the key, the edit time and the values of each revoked row | Chosen. A losing transfer with that digest repeats an edit on which the revocation builds |

The values count because a backfill keeps the edit time. The record is local to the head office, which alone revokes and merges, and it stays for good,
because a retired office can reconnect at any time. Its size was not measured.

**Limit.** After a rebuild of the head office, or a migration that changes the row's encoding, no digest matches and the conflict stays open. The
release then cannot be told from a late edit, and closing it could hide one. Replicating every revoked row's values to all offices, and converting them in
each migration, would cost more than the one click that it saves.

**Test.** `LateReleaseIT`, through a hub and in a snapshot.

Release 0.3.0 recorded no digest, so the limit also holds for its revocations. The upgrade cannot add them for a row that was edited since.
