# W271: a key change before the queued check hid an orphan

**Found by** a tester, by reading. An office changed the key of a row that had just arrived without its parent. Only the other offices
reported the orphan.

**Cause.** The queue had the old key, and PostgreSQL does not check an unchanged foreign key. Only a key change after the check was handled.

**Fix.** A queued key with a local tombstone queues a check of the whole table, as a logged orphan's does.

**Test.** `ConstraintIT.reportsAnOrphanWhoseKeyChangesBeforeItsCheck`.

**Cost.** One tombstone probe for each checked key. A plain delete before the check looks the same, so an application that
deletes rows as they arrive causes up to one anti-join of that table for each foreign key and pass. That is open as T271.
With 20 such deletes a second in a table of 500,000 rows, the tester of this fix measured 16 to 18 million rows read in 10 s, against under 2 million.
A `PERIOD` key's pass queues every row, so any local delete during it queues the next pass.

**Limit.** By reading, there is no tombstone if the old key is also inserted again before the check.
