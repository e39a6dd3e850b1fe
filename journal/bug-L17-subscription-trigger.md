# L17: a write by a subscription's trigger never replicated

**Found by** the tester of reports and extensions.

**How it showed.** An `ENABLE ALWAYS` trigger on a subscribed local table upserted into a replicated one. The rows stayed at that
office, and a later edit elsewhere overwrote them without a conflict.

**Cause.** A subscription writes in the replica role, in which nothing is stamped or captured. The guard against a trigger's
write in that role applied only to the agent's sessions.

**Fix.** It applies to each session, except for Rowship's own restamp. The subscription then stops with the error, and loses nothing.
Capturing the write was not built: the role would also have skipped the table's foreign keys and ordinary triggers.

**Test.** `CaptureSessionIT.triggerCannotWriteInTheReplicaRoleOfASubscription`.

**Cost.** A longer `WHEN` clause in each applied statement; not measured.

**Sibling.** A tester of clients found that a replica trigger could `TRUNCATE` a replicated table at one office. The ordinary guard
does not fire in the replica role, and the guard of nested writes omitted that event. It now has it.
`InternalWriteIT.replicaTriggerCannotTruncateAReplicatedTable` shows it.
