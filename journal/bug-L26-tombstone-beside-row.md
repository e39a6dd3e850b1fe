# L26: a dump that spanned a table exchange restored rows beside their tombstones

**Found by** the tester of operator tools. That script no longer exists.

**Symptom.** After the restore, a key had both a row and a tombstone, and the losing delete was in no conflict log.

**Cause.** A writer mirrors its delete into the shadow's tombstones even if the snapshot has a row of higher rank, because a
tombstone has no typed key. The agent deletes such a tombstone later, at the latest in the exchange's own transaction. A dump whose
MVCC snapshot precedes that transaction, and whose locks follow it, reads the new files without that delete.

**Fix.** Such a dump also has a row in `rowship.exchanged_snapshot`. At that start, `SurplusTombstones` deletes each tombstone that
its key's row outranks, and anti-entropy then delivers the loser. The upgrade does the same, for dumps that 0.2.0 has restored.

**Rejected.** Counting that delete as a write that needs another pass: steady losing deletes would starve the exchange.

**Test.** `SurplusTombstoneIT`. It builds the restored state by SQL, and does not race a real dump with an exchange.

**Cost.** One join of each table with its tombstones, at the upgrade and after such a restore. It was not timed.
