# W14: a logical slot decoded a row that no application had written

**Found by** the tester of reports.

**Symptom.** An office inserted and deleted a payment. A `test_decoding` slot at another office got an insert with the amount 0, and its delete.

**Cause.** Apply locks an absent key with a filler row unless that could be observed. The check knew publications, but not plugins that need none.

**Fix.** `DecodedTables` looks for such a slot each second. It records each table in `rowship.decoded_table` under a `SHARE` lock, and
invalidates the cached plans, so inserts and apply change to placeholders together. It changes back after the slot is dropped.

Until then, a transaction that needs a filler row rolls back and is repeated. It has its transaction ID before it looks for slots, so a
later slot waits for it and never decodes it.

**Rejected.** Reading `pg_replication_slots` in the inserts' check: a slot invalidates no plan and takes no table lock, so an insert and
a remote delete could miss each other.

**Test.** `DecodedTableIT`.

**Cost.** Beside such a slot, each insert also writes a placeholder, as for a published table. After its creation, an open write
transaction can delay apply, as it delays a migration. Writers wait 400 ms for each attempt to lock a table, and up to 5 s if
overlapping writers defeat those.

**Still open.** The primary does not list a standby's logical slots.
