# W321: a retired office's token release becomes a conflict

**Found by** the tester of recorded histories. Release 0.2.0 has it too. No row is wrong or lost.

**Cause**, by reading. `LateEditSession.demoteChanges` demotes each change of a user's table, also a release, and removes its base.

**Fixed** with [change kinds](change-kinds.md). The case is `late_token_release`.
