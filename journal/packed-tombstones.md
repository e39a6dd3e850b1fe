# Packed tombstones: measured, not built

## Problem

A tombstone of a `bigint` key takes 116 bytes, for good. The goal was at most 16 bytes for old ones, with inserts and catch-ups no slower. Purging by
age is no option, because an old backup would revive rows.

## Design

A second table has one row for each chunk of adjacent keys. The insert trigger must read it, and SQL has no decompressor. So each column is a byte
string of fixed-width offsets from its minimum, and a lookup is an index probe and a binary search.

- The agent packs old tombstones without a token, a new key or an eviction.
- An ordinary tombstone or a row hides the packed entry of its key. So no writer changes a chunk, and the next packing removes hidden entries.
- Each reader falls back to the chunks: the triggers, apply, snapshots, table exchanges with their mirror, comparisons, tokens and recovery.

## Measurements

`experiments/packed_tombstones.sql` packs 1 million tombstones, and checks 40,000 lookups against the ordinary table; none differed. It ran once for each
chunk size on PostgreSQL 15, on shared cores at a load average of about 300. The times show only ratios.

| Keys and deletes | Bytes a key now | Chunks of 100 | 256 | 480 |
|---|---|---|---|---|
| `bigint`, purged in key order | 116 | 5.2 | 4.4 | 6.1 |
| `bigint`, single deletes at 40 offices | 116 | 20.8 | 32.2 | 17.2 |
| Random `uuid`, purged by day | 146 | 27.8 | 32.2 | 26.0 |

The two values of 32.2 are chunks of a little over half a page. Chunks should be cut by bytes, not by keys.

| A lookup with chunks of 100, in µs | Ordinary table | Chunks, in addition |
|---|---|---|
| A new `bigint` key | 5.2 to 6.1 | 5.9 to 6.8 |
| A new `uuid` key | 11.9 | 17.5, and 50 with chunks of 480 |
| A deleted key | 12.8 to 14.8 | 19.5 to 26.1 |

## Why it was not built

- **The size goal holds only for a purge in key order,** and [expiring a partition](partition-expiry.md) removes that case without any tombstone. A
  random `uuid` alone has about 13 bytes of entropy in a sorted chunk, and a single delete's stamp needs about 11.
- **Each insert would make a second lookup,** which costs at least as much as the first. A constant with the highest packed key would spare ascending
  keys that. But each office draws keys from its own range, and the constant would have to change in step with each packing.
- **It ends the rule that a key has a row or a tombstone, never both.** 111 source files use tombstones. Key locks are entries of their index, and a
  `REPEATABLE READ` insert relies on a conflict there to notice a tombstone that its snapshot lacks. A reader that missed the chunks would revive a row
  without any error. There was no time to change all of them and to pass the fault test with packing forced.

A next attempt should pack only tables with integer keys, keep one bound for each office's key range, and first move the readers behind one view.
