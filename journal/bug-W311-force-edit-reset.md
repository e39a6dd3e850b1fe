# W311: a resolution turned `rowship.force_edit` off

**Found by** the tester of clients. After `resolve_conflict(id, 'loser')` of an evicted row, a forced edit in the same transaction did not replicate.

**Cause.** `save_loser` forces an edit of its own, and then set the setting to `off`.

**Fix.** It restores the earlier value. The other `SET LOCAL` and `set_config` calls in the installed SQL were read. They change private
settings, run in a migration, or are undone by a function's `SET` clause. The exception is a restamp, which leaves
`session_replication_role` at `origin` for a session that had `local`. PostgreSQL treats those two alike.

**Test.** `ResolutionIT.keepingAnEvictedRowPreservesForceEdit`.
