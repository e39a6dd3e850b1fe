# A deleted many-to-many link returned (F5)

**Problem.** Two offices add the same link under different generated keys. One row is evicted. When a user removes the link, nothing collides with the evicted
row any more, so it returns, and a removed group membership is back.

| Option | Verdict |
|---|---|
| The head office resolves such evictions at once | A removal before that resolution arrives, or while the head office is offline, still returns the link. Equal rows can also be two increments ([D3](redundant-losers.md)), so the conflict must stay open |
| The reinstater skips a row whose equal collider was deleted | It would need the deleted row's values at every office, also at one that gets the delete first. Offices would disagree |
| The delete also deletes the evicted duplicates that its office has | Chosen. Both deletes replicate in one transaction, as ordinary changes that 0.3.0 applies too |

This is an observed-remove set: a duplicate that the deleting office had not received survives, like any concurrent insert.

The catalog cannot prove that a key has no meaning. Two cars with one parking slot also differ only in their keys, and the second must return. So the rule needs a
generated or UUID key, or a unique combination of foreign key columns, which covers link tables whose keys an ORM draws itself. A first version accepted any
unique constraint on several columns, and deleted the rows that `ConstraintIT` and `CollisionRecoveryIT` expect to return. A wrong guess deletes a row that was an open conflict
already, and every office logs it. Rows that differ in any value, such as a creation time, still return.

**Cost.** Other tables pay for one constant condition in a `DELETE`. A table with such a key pays for one index probe, and one more for each row while it has evictions.
A single delete from such a table rose from 41 to 45 µs (best of 4 loops, on a busy machine).

**Test.** `ApplicationConflictIT.deletingALinkDeletesItsEvictedDuplicate`.

## The index that stalled apply

The first index was `(table_id, md5(row_values))`, partial on open evictions. With stale statistics, the planner used it to look up entries by key, and so read
all of a table's evictions for each key. One run of `CollisionRecoveryIT` stayed in that query for over 8 minutes; two earlier runs had passed. The index now has
only the hash, which no other query names.

## Links that differ in a value

A creation time made the duplicate return. In one database, the second insert would have failed, so no serial order has the link after the delete.

| Option | Verdict |
|---|---|
| Ignore columns of date and time types | `granted_by` differs just as often |
| Resolve each evicted row with the same linked rows | It closes a conflict whose values nobody has seen, and retention then deletes them |
| Delete it without a resolution | Chosen. The entry becomes `superseded`, stays until someone resolves it, and can be kept |

This needs a surrogate key and a unique constraint on several columns that all belong to foreign keys. Without foreign keys, a link looks like two
different things that compete for one value, and the second of those must return. That is the limit.

**Cost.** A delete from such a table reads that table's evictions while it has any; not measured. A link table without further columns keeps the index probe.

**Test.** `ApplicationConflictIT.deletingALinkSupersedesItsEvictedDuplicateWithOtherValues`.
