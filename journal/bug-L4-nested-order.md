# L4: a trigger's changes arrived before the statement that fired it

**Found by** the testers of clients and of conflicts.

**How it showed.** An `UPDATE` of 3,000 rates, whose trigger inserted each successor under a partial unique index, reached the
other office as deletes and inserts, and a replica trigger there removed all local notes. A single delete whose trigger reused
its unique value did the same, and a trigger's delete arrived before the insert that caused it.

**Cause.** A nested statement is captured first. A large transaction was sorted only if one key's changes were out of order.
A delete has no stamp trigger, so its counter tells when it was captured, which is after its own triggers.

**Fix.** Each transaction that is out of order is sorted. The `WHEN` clause of a row trigger that never fires records the last
counter at a statement's first deleted row. From a transaction's first nested statement on, each delete and key change appends a
hint with that counter, by which the agent positions it. Hints do not leave the agent, so the wire format is unchanged.

**Argued and not built.**

| Option | Why not |
|---|---|
| Order a delete by its own counter | It is right for a nested delete, and wrong for the outer one and for a key change |
| Draw the delete's counter early | `KeyChain` takes the highest counter for the delete that was captured last |
| A mark in a `BEFORE` statement trigger | It would put a delete before the writes of its own `BEFORE` row triggers |
| A mark for each row | It needs state of the statement's size. So all deletes of a statement ship at the position of its first, which can only avoid collisions |

**Test.** `NestedStatementIT`.

**Cost.** Not measured. Each deleted row calls one function. A delete beside a nested statement has two outbox entries, and
more large transactions are sorted in `java.io.tmpdir`.
