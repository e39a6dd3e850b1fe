# X160: two migration tests depended on timing and on test order

**Found by** the developer of migrations.

**`MigrationLossIT`.** The first test cut the link upward to suppress offers, so two commands had to finish before the link's
timeout of 15 s. After a failure, its invited office kept the other tests from converging. Now a lock keeps the hub from storing a
migration until its log has the changes and the head office's agent is killed. Only the log can then supply the second migration.
The invited office is always retired.

**`MigrationReplayIT.refusesScript`.** Unless an earlier test had inserted another office's key, `setval` to `max(id)` set the
value that the sequence already had. The head office compares the states, so it accepts such a script. The test now draws one more
value. `keepsEachSequenceIfAScriptSetsTheCurrentValueOfTheHeadOffice` shows that the accepted script leaves another office's
sequence unchanged.
