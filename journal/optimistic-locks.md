# An optimistic lock passes a stale save after a conflict (F8)

**Problem.** Two offices raise an ORM's counter from 0 to 1. An entity that was loaded from the loser passes `WHERE revision = 1` after the winner has arrived,
and overwrites it. No log kept that winner.

## Why Rowship cannot make the save fail

The stale save and a deliberate save after a reload can be the same statement on the same row, in any session of a pool. Only a different counter value could tell them apart.

| Who changes the counter | Why not |
|---|---|
| A trigger at the save, to a value that is unique across offices | The ORM remembers the value that it sent, so its next save of that entity would fail |
| The applier, only at the loser's office | The copies would differ |
| The loser's office, by a new edit | That edit is concurrent with the winner's later edits, and can outrank them |
| The head office, by a merge | The winner is visible until the merge arrives, which can take days |

Refusing every save that looks stale would refuse a deliberate one forever.

## What is done

- Set-up and `table add` name integer columns whose names suggest such a counter.
- The manual has two locks that do notice the winner: a timestamp, and all columns.
- The update trigger of such a table logs the winner that a stale save overwrites, as a `superseded` entry that replicates. It uses the form of
  [published conflicts](bug-W111-published-conflicts.md), so 0.3.0 shows it too.

A save counts as stale if the counter is equal in both sides, and it keeps none of the winner's disputed values and restores one of the loser's. Logging each first save after
a conflict was rejected: it would double the log of an application that simply keeps working. Giving the save the loser as its base would make the winner an
open loser, which is the causal truth, but the trigger would have to maintain the heads beside the applier.

**Cost.** Only tables with such a column pay: one index probe for an update of a row that another office wrote last, or for a bulk update, and one for each such row
while the table has losers. Beside 1,000 losers, such a single update rose from 37 to 48 µs, and a bulk update from 13.5 to 14.1 µs a row (best of 4 loops, two runs, on a busy
machine). A first version tested only whether the table had any loser, and then started the large statement for each row: 71 µs.

**Test.** `ApplicationConflictIT.staleSaveIsLoggedUnderACounterAndRefusedByTheRecipes`. One run with Hibernate 6.6.13 gave the same results:
the counter's stale save passed and its winner was logged, and both recipes raised `OptimisticLockException`.

[H12](bug-H12-stale-delete.md) later replaced the test for a stale save.
