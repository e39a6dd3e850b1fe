# W321: a retired office's token release becomes a conflict (open)

**Found by** the tester of recorded histories. Release 0.2.0 has it too. No row is wrong or lost.

**Cause**, by reading. `LateEditSession.demoteChanges` demotes each change of a user's table, also a release, and removes its base.

**No fix was tried.** The handover could drop releases, but a snapshot has only a row's last version. The case is `late_token_release`.
