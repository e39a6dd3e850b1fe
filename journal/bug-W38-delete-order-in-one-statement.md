# W38: a statement's delete shipped after the write that reused its value

**Found by** the tester of clients. `WITH d AS (DELETE ...) UPDATE ...` moved a unique value in a table with a cascade to itself. Other
offices evicted the updated row and returned it, so a replica trigger saw a false delete and insert.

**Cause.** A delete draws its counter when it is captured, and got a hint of its real position only beside a nested statement. A cascade
queues the statement's delete trigger again, behind that of the update. The same order came from a CTE that is not read to its end, and
from an `UPDATE` that changes the key of only some rows.

**Fix.** A write that finds an uncaptured delete mark of its table turns the hints on. A key change gives hints if other counters were drawn
after its first. The update trigger of a partitioned table no longer clears the mark of its statement's delete.

**Test.** `NestedStatementIT.deletePrecedesTheLaterWritesOfItsStatement`. Its first version passed without the fix, because the deleted row
had the lower rank, and its eviction looked like its delete.

**Cost.** Not measured. Each insert and update statement reads one more setting. Such a transaction is sorted by the agent.
