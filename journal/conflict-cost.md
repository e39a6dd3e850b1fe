# The cost of a conflict

In the main scenario each office stores 200,000 conflicts within the catch-up. `benchmarks/conflicts.py` measures an
office that receives 100,000 pairs of edits: of different rows, of the same rows, or about half of them before their
bases. All figures are from PostgreSQL 18 on a shared virtual machine, whose load changed CPU times by a factor of 2.5.

## Where the time went

On the quietest run, a pair in conflict took 65 us in PostgreSQL and 21 us in the agent, against 23 and 8 us for a pair
of different rows. The insert into the log took 26 us, the size query 7, the locked read 7 and the heads 2.

The first guess was that the three `jsonb` conversions and `md5` dominate the insert. They do not: by itself, `to_jsonb`
of the row takes 1.7 us, `row_to_json` 1.1 us and `md5` 0.4 us. The profile showed cache misses in index descents, and
page faults when the log grows. So the changes remove index probes and bytes.

## Changes

Old and new ran at the same time on the same five cores of the busy machine (`--rows 700000`).

| Per pair of edits | Old | New |
|---|---|---|
| In conflict, PostgreSQL (us), four runs | 143, 129, 126, 113 | 114, 96, 102, 107 |
| In conflict, agent (us); the first runs include compilation | 76, 39, 26, 23 | 64, 33, 31, 27 |
| In conflict, WAL (bytes), last run | 1,644 | 1,443 |
| Overtaking, PostgreSQL (us), one run | 120 | 90 |
| Different rows, PostgreSQL (us), one run | 51 | 50 |

- **No size query.** The locked read returns null for a row of 1 KiB or more (`store.ReadLimit`), and only then are the
  keys partitioned by size. This removes a statement of 17 to 19 us. A table of wide rows pays one more probe per key.
- **A cheaper insert.** The conflict ID's index is the primary key, so there are two index entries instead of three. The
  agent computes the ID. The values are `json`, and the constant `kind` is in the view. The insert's WAL fell from 1,075
  to 868 bytes, and its time from 76, 67 and 72 us to 63, 45 and 71 us. These parts were not timed separately.

## Not kept

- Rendering JSON on reading. It is now 3% of PostgreSQL's time, and SQL has no function that decodes a binary row image.
- One statement for the row, its losers and its missing bases. Its snapshot would precede the wait for the row's lock,
  and the number of probes would be the same.
- A plain insert instead of `ON CONFLICT DO NOTHING`. A state transfer or a repair can bring an entry that is logged.
- Sorting the keys in the slow path. The fast path already sorts them where the order cannot affect a unique constraint.

Not tried: returning the stored row from the failed `UPDATE`, which would save the locked read's probe, 9% of PostgreSQL's time.

## A large log

- The 5 s query for unreported entries scanned the log while its statistics were stale, at about 100 ms a call
  with 200,000 to 300,000 entries. It now reads the first entry of a partial index.
- The status count scans an index, 0.3 s for a million conflicts. A log above 32 MiB is now counted again only when
  PostgreSQL's write counters for its tables have changed. A log that keeps changing is still counted, for at most 1/500
  of the time, or 1/20 while status is being requested.
- Retention probes the log once for each expired resolution.

With a million open conflicts, the log has 558 MB of rows and 124 MB of indexes. `status` took 0.8 to 1.1 s and
`conflict list` 0.9 s, the JVM's start included. Counting `rowship.conflict`, or filtering it by `row_key`, takes 1 s.

In the second minute without traffic (`benchmarks/conflicts.py conflict idle idle --edit-count 1000000`), PostgreSQL used
0.9% of a core and the agent 1.9%, and the log was not counted. In the first minute PostgreSQL used 7 to 9%. One count
is 0.5% of that minute; the remainder is probably autovacuum and the checkpoint, but was not profiled.
