# W1: a replica trigger read stale rows

**Found by** the tester of conflicts: in a backlog, most calls of a trigger on `scan` read a `shipment` older than their own transaction's.

**Cause.** A batch wrote its observed changes ahead of its predecessor's commit, while its edits of other tables still waited for that commit.

**Fix.** A batch writes ahead only once all its edits of unobserved tables are written.

**Test.** `ReplicaTriggerBacklogIT`.

**Cost.** Not measured. A backlog with hot rows in an unobserved table no longer writes ahead.

## A change behind its successor fired no trigger

**Found by** the same tester. **Cause.** Channels are applied independently, and a change whose successor is stored is never written.

**Fix.** In a table with a replica trigger, a change whose base is missing rolls its batch back, and its channel retries. The entries that
were logged at the first such failure share one timeout of 20 s. A timeout for each change was rejected: two backlogs that edit a row
in turn would wait at almost every segment.

**Open.** After that timeout the trigger still misses the base (`trigger_behind_successor`). Without one, a
base that is cut off or destroyed would stop another office's changes and token grants, and two joined segments that each have a base of the
other could never be applied, since a segment keeps no transaction boundaries. Firing the trigger late would give it an outdated `NEW`.

**Tests.** `ReplicaTriggerIT.changeWaitsForItsBaseFromAnotherOffice`, `ApplySchedulerTest.loggedEntriesShareOneTimeoutForTheirBases`.

**Cost.** At an office with a replica trigger, a channel can lag by 20 s while another's backlog has its bases.
