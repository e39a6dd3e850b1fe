# W271: a key change before the queued check hid an orphan

**Found by** a tester, by reading. An office changed the key of a row that had just arrived without its parent. Only the other offices
reported the orphan.

**Cause.** The queue had the old key, and PostgreSQL does not check an unchanged foreign key. Only a key change after the check was handled.

**Fix.** The capture trigger queues the new key, in the transaction that changes it, if the table has a foreign key.

**Failed attempt (T271).** At first, a queued key with a local tombstone queued a check of the whole table. A plain delete looks the same.
With 20 such deletes a second in a table of 500,000 rows, the tester of that fix measured 16 to 18 million rows read in 10 s, against under 2 million.
A `PERIOD` key's pass queues every row, so any local delete during it queued the next pass. It also missed an old key that was inserted again.

**Tests.** `ConstraintIT.reportsAnOrphanWhoseKeyChangesBeforeItsCheck`, and `QueuedRowCheckIT`, which fails with the first attempt.

**Cost.** A statement that changes primary keys makes one catalog query and one queue entry for each 10,000 keys. In a partitioned table,
each changed key does. Not measured.
