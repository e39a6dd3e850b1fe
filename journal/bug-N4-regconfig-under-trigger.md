# N4: a `regconfig` value blocked replication under a replica trigger

**Found by** a tester of clients.

**How it showed.** A row named the application's own text search configuration. At an office with an `ENABLE ALWAYS` trigger that only returned the row, apply failed with
"a trigger modified a row", and the origin's later changes waited.

**Cause.** `TriggerCheck` compared the stored row's text with the origin's. A `regconfig` or `regclass` prints by the session's `search_path` and `quote_all_identifiers`.

**Fix.** After a mismatch, the server compares the two rows, and prints both in one session.

**Test.** `TextFormIT.replicaTriggerPassesANameThatEachSessionPrintsDifferently`.
