# W16: a head office with 0.1.0 confirmed no receipt of a depot

**Found by** the tester of clients.

**Symptom.** At an upgraded depot, `wait_until_reached('head')` returned false although the head office had the row.

**Cause.** 0.1.0 has no handler for `receipts.flushed`, and the failed call was repeated forever.

**Fix.** `Format1Receipts` sends that head office the probe of `rowship wait`, with the receipt's changes as its target and all
offices marked as visited. It is done once those are applied and flushed.

**Rejected.** Asking the hub for its parent's progress, since the hub can have 0.1.0 too.

**Test.** `Format1ReceiptIT`.

**Cost.** Until its upgrade, each probe flushes the head office's WAL. After its database has started, the probe also waits until
it has applied what its neighbors first stated.
