# Which conflicts the head office closes by itself (D3)

**Problem.** Two offline upserts that each add 1 to a new counter both insert 1. The merger took equal inserts for one fact and
resolved them, so an increment was lost without an open conflict. Equal updates already stayed open for that reason.

**Decision.** Equal inserts stay open, with three exceptions in which no increment is possible: a table without value columns, two rows that
`table add` published, and an adopted loser (version 0) of an office that is not retired. A retired office's late insert also has version 0, but
is an application's edit.

| How to recognize the rows of `table add` | Verdict |
|---|---|
| Version 0 at the offices other than the head office | Rejected by reading. Version 0 already means a hint in the outbox and a demoted change elsewhere, and excludes merge functions |
| The migration's time as a common edit time | Works, but the head office publishes its rows before the migration has a time |
| An edit time that is a whole second | Chosen. Both sides must have it, which two applications' inserts do with a probability of 1 in 10^12 |

**Cost.** Idempotent inserts at several offices now leave open conflicts, unless a merge function closes them. So do the common rows that an
office with release 0.3.0 publishes. Differing common rows whose offices run the migration in the same second are ranked by their change IDs.

**Tests.** `MergeIT.resolvesOnlyRedundantLosersWithoutAFunction`. The fault test required resolved equal inserts, and now requires open ones.
