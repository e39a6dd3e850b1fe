# W1: a replica trigger read stale rows

**Found by** the tester of conflicts: in a backlog, most calls of a trigger on `scan` read a `shipment` older than their own transaction's.

**Cause.** A batch wrote its observed changes ahead of its predecessor's commit, while its edits of other tables still waited for that commit.

**Fix.** A batch writes ahead only once all its edits of unobserved tables are written.

**Open.** A change that arrives after its successor fires no trigger (`trigger_behind_successor`). Waiting for the base was not built: joined
segments would wait for each other at almost every change of a row that two offices edit in turn, and a destroyed base would stall its channel.

**Test.** `ReplicaTriggerBacklogIT`.

**Cost.** Not measured. A backlog with hot rows in an unobserved table no longer writes ahead.
