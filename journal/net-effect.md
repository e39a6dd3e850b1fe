# Busy rows on a thin link

## Problem

Apply writes only the net effect on each key, but capture, the log and the link keep every version of a row. `Segment.concatenate` joins small
segments and drops nothing. An estimate on other data gave 98 bytes a change for whole rows, 46 for last versions, 44 for changed columns and 35
for both. The goal for all encodings together was 2.4 times fewer bytes on `rowship bench --workload realistic --transaction-rows 2`, which is 34.

## Options

`experiments/net-effect/NetEffectModel.java` encodes a real log of that workload by column, with zstd at level 6 and a window of 1 MiB. The backlog
has 84,746 changes, which took 84.0 bytes each in the log. A run of 600 changes fills one inline segment, the largest unit that is applied
atomically. A run of 24 is a live frame at 3,000 edits/s. Seeded rows are not in the log, so the model takes their changed columns from the workload's statements.

| Bytes a change, without / with column deltas | Backlog, runs of 600 | Runs of 12,000 | Live, runs of 24 | Live but late, runs of 600 |
|---|---|---|---|---|
| Every version | 52.9 / 26.6 | 46.7 / 22.9 | 106.8 / 44.0 | 89.4 / 35.4 |
| **Lossless:** a later version refers to the earlier one | 50.5 / 25.6 | 36.6 / 21.7 | 106.1 / 44.0 | 79.2 / 34.7 |
| **Elided:** keep each key, stamp and base, and only the last values | 47.8 / 22.9 | 33.2 / 18.2 | 105.5 / 43.8 | 77.2 / 33.2 |
| **Dropped:** only the last version, with the first base | 47.1 / 22.2 | 31.9 / 16.9 | 105.5 / 43.8 | 76.4 / 32.2 |

The first guess was that last versions would halve the bytes. Most of that gain is the repetition that any long compression context also finds.
What only elision removes is the new information in the intermediate versions: about 3 bytes, and nothing in live traffic.

Elided values would have had these readers. The list is from reading the code; elision was built only in the models.

| Reader | Why it needs an intermediate version |
|---|---|
| A replica trigger | It is promised each change. A log with elided values can later serve an office that has created a trigger offline, or has failed over |
| `applyBisecting` | The net effect of a swap of unique values collides, and its single changes do not |
| `ApplyDryRun` | It splits a segment to find the rejected change, which writes intermediate versions |
| `LateValues` | It saves the values of a dropped column from each change |

Dropping versions would also break the conflict rule at an office that has a skipped one, and history proofs, to which a skipped change looks like
a gap. Coalescing at the origin before anything is shipped helps only the first hop's backlog, and a restored backup can still have a skipped version.

**Chosen: lossless.** The receiver logs exactly what the sender has, so no rule of the protocol changes.

## The codec

Live frames are too short for columns and Huffman tables, so `LinkChangeCodec` is an adaptive arithmetic code whose state outlives a message.

- A row that the link has carried lately is named by its distance in a ring of 4,096 keys, which also gives its base and version.
- A number is coded as its difference from the best recent predictor: the column's last value, the edit time, the version, the preceding key or the row's previous value.
- A long value of a repeated row is coded as edits of its previous version. Other long values go to zstd, by column.

Each step alone, on the same log and with column deltas (`CodecModel.java`):

| Step | Backlog, runs of 600 | Live, runs of 24 |
|---|---|---|
| Columns and zstd | 26.6 | 44.0 |
| The arithmetic code and the ring | 17.6 | 28.0 |
| A probability for each low bit, and timestamps in their own unit | 17.5 | 28.0 |
| The row's previous values, and cached column types | 17.2 | 27.9 |
| *With elision too* | *15.5* | *27.9* |

Without masks from capture, the codec takes 38.1 bytes in that backlog. A `heavy` backlog takes 24 with them, of which 13 are the random notes of its inserts.
A table of 2^15 probabilities gave 18.2 instead of 17.6, and one of 2^18 gave 17.2; 2^16 takes 256 KiB. Each end needs 4 to 5 µs for a change on a
shared machine, and about 1 MB for each direction of a link.

Real agents with thin links forced, after the second step: 16.8 bytes a change from the depot and 10.5 to it, instead of 88.0 and 81.6. These are single runs with
`--offices 3 --rows 100000 --rate 1000`, and include column deltas. Both ended with identical copies.

## Other schemas

`HardCases.java` generates updates, in runs of one full segment, and uses the link's zstd settings. All but the first column have column deltas.

| Bytes a change | 0.3.0 | Columns and zstd | Codec without previous values | **Codec** | A new codec for each run | Codec with elision |
|---|---|---|---|---|---|---|
| Positions of 500 vehicles | 26.3 | 23.1 | 17.2 | **12.4** | 16.3 | 6.2 |
| Totals of 500 accounts | 17.1 | 14.0 | 9.2 | **4.2** | 7.4 | 3.1 |
| One field of a 2 kB document, 50 rows | 341 | 249 | 236 | **13.1** | 265 | 13.8 |
| The same, 1,000 rows | 665 | 574 | 560 | **511** | 563 | 510 |
| The same, 1 million rows | 691 | 604 | 593 | **593** | 594 | 593 |
| 500 random bytes, 10 rows | 505 | 505 | 502 | **502** | 502 | 15.7 |
| Text keys of two columns, short texts | 17.0 | 17.4 | 14.5 | **14.5** | 15.3 | 14.5 |
| UUID keys as text | 24.6 | 27.9 | 22.7 | **22.7** | 23.1 | 22.7 |
| 300 tables of 12 columns | 49.4 | 44.0 | 46.1 | **42.0** | 60.0 | 42.0 |

## What stands in the way

- **A few rows that are rewritten with incompressible values.** Only elision helps there, by a factor of 32 in the table, and by 2 for noisy positions.
- **A document that is changed in part, in a row that is not busy.** The link keeps 256 KiB of previous values, and the sender has no other copy of the base.
  Capture would have to compute the edits, in the application's transaction. Elision does not help.
- **Hundreds of busy tables.** Their contexts exceed the models' tables. A batch that a hub encodes once for several links starts with empty
  models, and is then larger than in 0.3.0.
