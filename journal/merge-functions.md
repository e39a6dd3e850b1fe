# Merge functions

## Problem

Whole-row winners converge, but hide facts: a delivery loses to a payment. A prototype that merged one loser per transaction
managed 190 a second, and a backlog can bring 200,000.

## Design

The head office calls the application's function and saves an ordinary edit, so capture, shipping and apply are unchanged.
Merging during apply would give one change ID different rows, and merging at every office makes more merges than edits.

- `rowship.merge_conflicts` takes arrays. The merger, the command and `merge_conflict` all use it, so its checks exist once.
- Values travel as text, because JSON loses array bounds, `json` whitespace and some geometries. They are cast to the type below
  any domain and modifier, since an explicit cast to `varchar(5)` truncates.
- The queue is a flag and a partial index on `conflict_entry`. A queue table would miss entries that a table exchange adds.
- Equal inserts go to the function first: each may have added a movement to a total. They are resolved if it declines.
- Failures are cleared by a fingerprint of the function and the last migration, not by a hook in migrations.

## Speed

Single runs on a busy machine, from `pg_stat_statements`, for each loser:

| Step | Before | After |
|---|---|---|
| Marking entries as examined: a join on `ctid`, planned without statistics, replaced by `ctid = ANY (ARRAY(...))` | 23 ms | 0.39 ms |
| The same statement parsed its JSON parameter again for each row; a subquery parses it once | 0.39 ms | under 0.04 ms |
| Inlining the privilege check of the two inserts, which I expected to matter | 0.18 ms | 0.14 to 0.19 ms |

The rest was 0.22 to 0.34 ms on one backend, so two pages of 1,000 are merged at a time. That change and statement-level capture
were not timed separately.

`taskset -c 0-3 rowship bench merge` runs two offices on the same 4 cores of an AMD EPYC. From the heal until both had all 200,000
merges took 47, 39 and 41 s. The p99 delay of the head office's live edits meanwhile was 169, 341 and 259 ms.

A run of 20,000 took 84 s although its SQL took 8 s. I suspected the hash of composite keys; the cause was the WAL sender's TCP
window, 12,420 bytes against a segment size of 14,822.

## Not solved

Losers of one row are merged one per pass, because each merge changes the winner. Equal inserts after a delete cannot be told
from equal updates, so they stay open without a function.

## The barrier is stored

At first each agent start repeated the barrier, so one blocked channel stopped all merging. Only a database start can bring an old disk, so
`rowship.merge_barrier` now keeps the incarnation that has passed it.
