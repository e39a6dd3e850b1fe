# W35: after a restore, a reference to an existing key was refused

**Found by** the tester of recovery, in the fix of [L8](bug-L8-keys-after-restore.md), before its release. Until the agent started, each
insert into a table with the key `(shipment_id, number)` failed with `40001`.

**Cause.** The guard checked every `bigint` column of a primary key.

**Fix.** It refuses only a column that a sequence feeds.

**Test.** `SequenceRangeIT.restoredSequenceGivesNoSavedKeyBeforeTheAgentStarts`.

**Cost.** Between a restore and the agent's start, each such insert runs a catalog query; not measured.
