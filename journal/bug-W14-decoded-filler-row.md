# W14: a logical slot decoded a row that no application had written

**Found by** the tester of reports.

**Symptom.** An office inserted and deleted a payment. A `test_decoding` slot at another office got an insert with the amount 0, and its delete.

**Cause.** Apply locks an absent key with a filler row unless that could be observed. The check knew publications, but not plugins that need none.

**Fix.** `DecodedTables` looks for such a slot each second. It records each table in `rowship.decoded_table` under a `SHARE` lock, and
invalidates the cached plans, so inserts and apply change to placeholders together. It changes back after the slot is dropped.

**Rejected.** Reading `pg_replication_slots` in the check itself: a slot invalidates no plan and takes no table lock, so an insert and
a remote delete could miss each other. Delaying apply until the change: steady long writers would stop replication for good.

**Test.** `DecodedTableIT`.

**Cost.** Beside such a slot, each insert also writes a placeholder, as for a published table. Writers wait up to 400 ms for each
attempt to lock a table, and a failed attempt is repeated after 20 s.

**Still open.** A filler row can be decoded until the agent has had the table's lock.
