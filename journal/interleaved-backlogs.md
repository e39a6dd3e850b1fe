# Interleaved backlogs are applied in causal order

## The problem

Each channel's backlog was applied by itself, in batches of equal size. But offices build on each other's changes. The channel that got ahead
left a missing base for each edit ([Y2](bug-Y2-rows-edited-in-turns.md)), or collided on unique values and waited, one retry at a time
([T302](bug-T302-passed-unique-values.md)).

## The design

`CausalBatcher` forms a batch from the next entries of several channels. An entry *needs* another channel in two cases:

- At least one in 16 of its changes has a base that is neither applied nor in a running batch, and whose channel can start.
- A channel has met a collision within the last 2 to 32 s, and the entry's dependency vector is ahead.

An entry that needs nothing goes first. Segments as their origins seal them always have such an order, but a sender joins up to 192 KiB of them, and joined
segments need each other. Then the entry that lacks the least goes first, and the batch grows until nothing is lacking, or to 32,000 changes (10,666 for bases
alone). `CausalOrder` sorts its changes by base, so that each row is one chain for the fast path. A collision in such a batch does not wait.

Each office's order and each segment stay whole, so the order changes only the work. If a batch of several channels fails, each is retried alone, as after a live batch.
A single backlog without collisions never enters this code. No format changes, so a backlog from an older release gains too.

## Options that were rejected

| Option | Why not |
|---|---|
| Order by edit time | One wrong clock lets its channel run ahead by its error. Edit times only break ties within a batch |
| The sender joins no segments whose dependencies differ | It costs each backlog of several origins its compression, and older senders still join. Not measured |
| Always follow dependency vectors | Tables with unique values would be written on one connection in each catch-up. Not measured |
| Hold a channel until its bases arrive | A lost or blocked channel would stop the others |

## What went wrong on the way

- The first version counted each running batch as done. Batches that had started before the first collision then failed, and took the ordered ones with them.
  In the scheduler's test, 4 channels with joined segments applied nothing in 5,000 steps, and 40 waited 3,287 times.
- A channel whose dependencies could not start at that moment went ahead alone, failed, and was in the way of the next. It now waits if the channel that
  it needs is merely running.
- A batch of 32,000 changes collides at its end, where some channels lack their next segment. Bisecting it wrote 2.4 million rows for 480,000, and took
  twice as long as no ordering at all. Now its first half is written as one net effect, and the rest in parts of 2,000.
- Under a replica trigger, a channel whose next change waited for its base counted as blocked. A cycle through it then ended only by timeouts, which no test without
  a trigger showed. The fault test's schema has one. The search now follows that wait, like a token transfer's.

## Measurements

Four cores held all offices, at a load average of 58 to 203 on 32 cores, so the times are rough. Each figure is one run. The CPU time is the returning office's.
Except in the two rows of Y2's case, each build replayed a copy of the same backlog, with agents that had just started.

| Backlog | Bounded reads alone | With causal order |
|---|---|---|
| Y2's case with 450,000 changes. Before: 43 s and 58 s of CPU; one editor: 4 s and 9 s | 15 s, 19 s of CPU | |
| The same after a restart | 26 s, 28 s of CPU, 75,000 missing bases | 11 s, 15 s of CPU, 5,000 |
| Y2's case with 900,000 changes. Before: over 120 s; one editor, with the new build: 8 s and 15 s | 23 s, 38 s of CPU | 9 s, 17 s of CPU |
| 9 million changes, 3 million of them in turns; snapshot transfers disabled in the build | | 48 s, 106 s of CPU, no missing base, a peak of 220 MiB |
| 1,056,000 changes of 4 offices, one in 11 in turns; two runs | 18 and 20 s, 33 and 29 s of CPU | 16 and 20 s, 23 and 27 s of CPU |
| 960,000 changes that pass unique values among 4 offices | 65 s, 123 s of CPU | 36 s, 56 s of CPU |
| 6,000 small transactions that pass unique values among 5 offices, under a replica trigger | Over 100 s | Over 100 s; 11 s once the search followed the trigger's waits |

The 9 million took 12 µs of CPU a change, and one editor's 900,000 took 13 before. The unchanged build chose a snapshot transfer for them, which took 34 s.

**What stands in the way.** After a collision, a table with unique values is written on one connection, at about 25,000 changes a second. Joined segments have
lost their transactions' boundaries, so each large batch still ends with provisional evictions: 11,561 in the run above, against 144,381. A backlog of ten times
T302's case was not run; at that rate its replay would take over 5 minutes. The plain catch-up was not timed again.

T302's own case, `passed_unique_values`, showed no gain: 106 s for 324,080 bookings beside a full test run, against 122 s for 414,216 before. It was not repeated on idle cores, so it stays a known issue.
