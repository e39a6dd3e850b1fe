# Unused counters

A version vector has one range for each run of known counters. An upsert is stamped as an insert and then as an update, so each
row left a gap. So do `ON CONFLICT DO NOTHING`, rollbacks and savepoints. Release 0.1.0 ran out of its 352 MiB at every start after
one transaction of 4 million upserts, or 2 million beside one long statement or before a database restart.

The root cause is wider than upserts. With one shared sequence, the agent cannot tell whose counter a gap is, so any running writer
holds back all gaps. And two bulk statements draw in turn, so the first to commit has a range for every few rows without any unused counter.

## Decision

- A transaction draws single counters only within a **window** of 1,024 that starts at its first draw. It takes a shared advisory lock on
  the window's start *before* it draws, and discards a counter beyond the window. So `pg_locks` bounds what it owns without a race,
  also for a prepared transaction after a restart.
- After that it reserves **blocks** of 1,024 from a second sequence, at and above 2^48. A segment claims its blocks whole, so skipped
  counters leave no gap. An open transaction holds back at most the 512 gaps of its window, and later blocks that stayed wholly unused.
  A block closes only after every transaction that had an ID when its gap was seen has ended.
- A gap closes if no lock covers it, the outbox lacks it and the log lacks it, read in that order. Decoding is not part of the proof.
- At its start, the agent reads a fragmented backlog into a bitmap, and segments include the unused counters between their changes.
- The gaps of a transaction that the agent saw prepared stay open unless it commits, because a restored backup can still commit it.
  For one that no agent saw, anti-entropy runs again when a transaction that was prepared before the server's start has ended.
- An earlier incarnation's gap has no proof: it may be a transaction that was open in a backup. Those gaps stay open up to 4,096 ranges.
  Above that, all but those among the newest 2,048 counters close, and an urgent comparison delivers a hidden change.

## Options that were rejected on paper

| Option | Why not |
|---|---|
| Reuse the insert's counter in the update of an upsert | The trigger cannot know whether the insert happened, and rollbacks remain |
| `CACHE` on the sequence | An idle session keeps its cached counters without any lock, so they can never be closed |
| One large block for each transaction, or the transaction ID as the counter | The simplest proof, but dependency vectors, the catch-up planner and `status` count counters, also in release 0.1.0 |
| Blocks of growing size from the one sequence | `setval` races with `nextval`. A session lock around both leaks when a statement is canceled |
| A lock for each epoch of counters | A batch job that writes all the time holds every epoch |
| A logical message for each draw | Any role can write one, and it is lost with the slot |

## Results

On a machine that was shared with other work, 4 million upserts in one transaction replicate, and 2 million beside a long statement
do with a peak of 172 MiB. In thousands of instructions (`experiments/trigger_instructions.py`, PostgreSQL 15), the first version of the
window added 70 to 76 to a single-row transaction, and blocks add 2.5 to 5 to a row of a 4,000-row statement.

Recovery from release 0.1.0 failed at first. That release had stored 2.2 million ranges at a depot and 850,000 at its parent. The new
agent ran out of memory after two minutes, still shipping old segments, because each copy of the vector took up to 35 MB. `BoundList` now packs dense
bounds into about two bytes each and shares unchanged prefixes. From the state of that crash, with 1.9 million ranges at the parent,
the offices then converged in 26 s. The same change made reading the confirmed counters linear, so the gain of each is not known.

A higher counter no longer means a later draw. Token transfers, whose watermarks need that, draw only single counters.

The first draft reserved the next block in a function call. A cancellation between the last offset and that call, followed by a
rollback to a savepoint, would have reused the block. Both are now in one expression, which checks for no interrupt.

## State that an application can change

The first version trusted the setting `rowship.counter_window`. A review found three ways to break it. A value of `block` or an old
window drew counters that were closed or claimed. `RESET ALL` after a block drew a lower counter, so the agent misordered the transaction.
A reset within a delete hid a row that was inserted again, and the copies differed. No setting is both private and exempt from `RESET ALL`.

| Fact | What proves it now | Rejected |
|---|---|---|
| The window is locked | Each draw takes the lock again, and checks both bounds | A signed value can be replayed |
| The block is this transaction's | `currval` of a private sequence holds the transaction ID | A new block for each statement inflates every count of counters |
| The block is still in use | Transaction IDs | Its lock: a rollback to a savepoint releases it, and the session keeps the block |
| The transaction has no block, or has stamped no row | The session's pending statistics, and only if they are not zero, that `currval` | `currval` alone needs an exception block, because `DISCARD SEQUENCES` undefines it. Statistics alone include the last second's transactions |

This costs about 20 thousand instructions for each single counter, 3 for a row of a bulk statement, and 30 more for a delete in a session
that has just written the table.

The test of a hidden change (`EarlierIncarnationGapIT`) failed in one run of three: the link stayed down after the restore. The history check
takes a witness that the own log has as a gap for a rollback, and the hidden change is a witness only if it has a segment of its own. The
test now arranges that. While the comparison is pending, such a witness of an earlier incarnation counts as no evidence.

The window has since moved from the setting into a private sequence, so a draw need not verify it ([why](trigger-cost.md)).
