# L28: a prepared transaction in a restored backup was applied twice

**Found by** the tester of operator tools.

**Cause.** The transaction had committed after the backup, so a neighbor sent it back. Apply waited for its row locks. After the
second `COMMIT PREPARED`, apply took the changes for new ones, and one that a local edit had replaced meanwhile became a conflict.

**Fix.** Once it has the row locks, `SlowPath` skips this office's changes that are in the outbox. The outbox keeps its rows until
they count as applied, not only as logged.

**Test.** `RestoredEditsIT.appliesRestoredPreparedTransactionOnce`.

**Cost.** One scan of the outbox for each group of an office's own returning changes that takes the slow path.
