# T3: an import with savepoints stopped capture on PostgreSQL 15

**Found by** the tester of stress.

**How it showed.** After 120,000 rows of 2,400 bytes, each in a subtransaction, nothing replicated for minutes, also if their table
was local. A restart after 200,000 small subtransactions did the same.

**Cause.** The WAL sender cannot stream within an out-of-line value or before the confirmed position. It then spills one
subtransaction at a time, and before PostgreSQL 17 scans all of them for each.

**Fix.** If the WAL sender lags and spills small transactions for 15 s, the agent replaces the slot and captures from the outbox
tables meanwhile. A larger `logical_decoding_work_mem` would only move the threshold, and delay other commits while it streams.

**Test.** `SlotReplacementIT.importWithASavepointForEachRowDoesNotStopCapture`.

**Cost.** One query every 5 s. A replacement restarts the agent's session and reads the replicated tables once.
