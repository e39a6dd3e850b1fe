# Column deltas

## Problem

On a link of 1 to 10 Mbit/s, transmission was three quarters of a catch-up, and every update shipped its whole row. The benchmark's `heavy` change
took 72 to 79 link bytes. A model of the codec put the changed columns at 26 bytes. The floor is about 21: a fifth of the changes are inserts with
72 random bytes (14 a change), and the rest is scattered keys, new prices and times. At 10 Mbit/s, 2 million changes of 21 bytes take 34 s.

[The manual](../docs/column-deltas.md) describes the result.

## Gains

All runs had three offices on four shared cores, one run each, and ended with identical copies. The byte counts hardly depend on the load, but the
times do.

Deltas alone: one commit (f2894e91) with and without them, while a batch was still an ordinary block at zstd level 1. The run had 200,000 `heavy`
changes in transactions of 100, 600 live edits/s, 2 Mbit/s and 8 ms.

| | Whole rows | Deltas |
|---|---|---|
| Bytes a change from the depot | 72.5 | 28.4 |
| Catch-up | 72.9 s | 24.9 s |
| Bytes a live edit to the depot, with acknowledgements and reports | 148.4 | 60.2 |

Together with the adaptive codec and the thin link's compression, which are separate changes:

| Run | 0.3.0 | Now |
|---|---|---|
| `heavy`, 600,000 changes, 3 Mbit/s: bytes a change | 72 to 79, from earlier runs | 21.6 |
| `realistic`, `--transaction-rows 2`, 400 conflicts, 2 Mbit/s: bytes from and to the depot | 83.4 and 74.9 | 15.4 and 9.8 |
| The same run's catch-up | 82.4 s | 19.7 s |

## How the sender knows what has changed

| Option | Result |
|---|---|
| A mask from the capture trigger | Chosen. It is exact, and a hub gets it through the log. Each update pays for a comparison of each column |
| Guess by each table's history, and verify | Not built. It costs applications nothing and would cover backlogs of 0.3.0. But it needs a checksum for each row to find a miss, and an update of an unusual column costs a round trip. A form that changes any 2 of 50 columns would miss each time |
| The receiver sends hashes of its columns | Not built. Ten bytes for each of 1.2 million updates exceed all live traffic in that direction |
| Capture the old row | Not built. It would also give differences within a value, but doubles the outbox's WAL |
| The agent reads old rows from a lagging MVCC snapshot | Not built. Each update would cost a lookup on fast links too, and a table exchange waits for old snapshots |

The mask is in the block's skippable zstd frame, which 0.3.0 ignores and relays. A small block was not a zstd frame before. It now gets one at the
fastest level, which leaves its bytes for the link's stream to compress.

The outbox has 32 spare bits for the mask. At first, column `i` had bit `i % 32`. In a table of 40 columns, a counter could then share its bit with
a long text, and each delta would include that text. Columns of variable length now have their own bits, as far as there are enough.

## Decisions

**Frames wait, in order.** A frame leaves `DeltaReceiver` only with all its rows rebuilt and verified, and later frames wait behind it. To the
log, the marks and the history checks, a miss is network delay, so none of them changed. The price is one round trip for the live changes behind a
miss. The session with a retired office has its own frame loop, which acknowledged unknown messages. It would have dropped batches silently, and
now uses the same class.

**A delta waits for a base that is being requested.** Requesting it as well looks simpler, but never ends for a busy row: each request takes a
round trip, in which the next version arrives and misses.

**One checksum for 64 deltas.** A checksum for each row would add 2.4 bytes to a `heavy` change. Misses are found by the base's ID, so the checksum
only catches wrong masks and damaged rows. Those can be systematic: capture takes the numeric 1.0 for 1.00. The receiver therefore names the wrong
columns, and the sender includes them for a while. Every pending batch is verified as early as possible. Verifying only the oldest would take one
round trip for each batch in flight.

**Lookups run beside the link's thread.** The first version read the bases on that thread. It reached 15,000 changes/s on four loaded cores, and
left a link of 10 Mbit/s 27% busy. A link now has up to four lookups in progress, on three connections of the agent. This change was not timed
by itself.

**Large transactions get an aligned payload.** Rebuilding the sender's exact chunks would need equal bytes from zstd and equal masks at both ends.
Instead, each block starts a chunk, and has a chunk count that follows from its original length. The payload's ID was at first derived from the original's and both
offices. A review showed that this was wrong: a restored hub received the transaction again and stored other bytes under that ID, in 203 of 715 chunks, because
the sender's memory and misses decide which masks arrive. Its child could then resume in the middle of a block. Each transfer now has a new ID, and only the agent
that started it resumes it, until it has sent the segment. The cost is that such a transfer does not resume at another hub or after the sender's restart. The simulation checks that
a logged ID has one content.

**A hub encodes once.** The codec's state belongs to one link, so a shared batch uses new models. That takes 22.1 bytes a `heavy` change instead of
21.3. The table has the CPU time of a hub's link threads, with one receiving and five sending links, forced deltas, 200,000 changes and an overloaded machine.

| Rule | µs a change |
|---|---|
| Share only on links measured at 4 Mbit/s or more, and end a batch by a hash of its segments | 36.7, with 2.4 encodings of each change |
| Share on all links, and never join a large segment to others | 23.8 |
| For comparison: a depot that only receives, or only sends | 8 to 10 |

The speed rule was a wrong guess. It was to save the 0.8 bytes where CPU does not matter, but a hub that lacks CPU measures low speeds.

## What stands in the way

- **CPU.** In a profile, the adaptive codec is 70 to 90% of the link threads' samples. Expanding, verifying and encoding the log's block are about 15%
  at a receiver. Its PostgreSQL takes 45 to 56 µs a change with the lookups, so four cores limit a link of 10 Mbit/s about as much as its bytes do.
- **A changed value is sent whole,** unless the link has carried it lately. A small edit of a large document needs the old value at the sender.
- **A partial office gets whole rows for a transaction** of which it holds more than one block, 192 KiB. `PayloadFilter` would need aligned blocks.
- **A miss costs about 110 bytes on `heavy`:** 5% conflicts raised a change from 21.6 to 27.2 bytes. The reply repeats the key, the stamp and the changed columns.

## Tests

`DeltaLinkTest` has the cases of the protocol, and `ColumnDeltaIT` the SQL, the types, large rows, locks, conflicts and a migration. A third of the
simulation's seeds force deltas, with wrong masks, late and failing lookups and 2 kB of memory. `SKIP_DELTA_CHECKSUM` is the planted fault. All runs of
`TortureIT` passed with deltas forced, both before and after the parallel lookups.
