# CPU for each replayed row

A catch-up on 4 cores is bound by CPU (`full-scale.md`), so this is an attempt on each share of it: the agent, the
apply statements and the WAL sender.

All figures are from one shared virtual machine with 32 cores and a load average of 10 to 50, with two offices on 7
cores and the table of `benchmarks/two_offices.py`. The same build's cost varied by a factor of 2 within minutes. So
statements were compared by interleaving their variants, and only large differences between whole runs mean anything.

## Where the time goes

The `UPDATE` is bound by cache misses. On PostgreSQL 18, descending the indexes and finding buffers take about 30% of
the server's samples, and pruning pages 9%. Unnesting and receiving the arrays take about 6%. So the order of the
rows matters more than the text of the statement.

## Kept

| Change | Gain by itself |
|---|---|
| Rows of a statement in key order | 22.3 to 19.4 µs and 22.8 to 20.3 µs a row, for 1,000 of 8 million rows; 4% on 1 million rows |
| 200 or more inserts are tried in a savepoint, without `ON CONFLICT` | 33.2 to 27.2 µs and 37.4 to 30.6 µs a row, as elapsed time on busy cores |
| Validation parses a block without creating rows | 8.1% to 3.4% of the agent's samples |
| Values are transposed row by row, with a cursor for each byte plane | 7.5% to 2.6% of the agent's samples; this includes the saved second decode |
| Batches publish key hashes instead of a map of their rows | Collections fell from 20% to 9% of the agent's samples, together with the two rows above |
| Shared keys are written in stages, as each earlier batch ends | `skewed`, 200,000 rows: 2.7 / 3.1 / 2.2 / 1.8 / 1.5 / 1.3 / 1.3 s before, and 2.1 / 1.5 / 2.6 / 0.7 / 0.9 s after. Within the noise |
| zstd contexts are reused | Not timed alone. Decompression was 7% of an apply thread's samples for live batches of 30 rows |
| The knowledge insert and `COMMIT` share a round trip | Not timed alone. A batch of updates has 2 round trips instead of 3 |
| A send buffer of 64 KiB in the driver | Not timed alone |

A table with a second unique index keeps the arrival order, in which a row can take a value that an earlier one freed.
An earlier guess was that sorting is useless because 1,000 random keys share no leaf pages. They do share the inner pages.

## Together

Commit fadff76 against these changes, alternately, on PostgreSQL 15 with 3 million rows. The newer build also has other
changes of the same hour. The first update run of each build was its warm-up.

| Measure | Before | After |
|---|---|---|
| 500,000 updates: agent without JIT compilers, µs a row | 4.6 / 3.8 / 5.7 / 3.7 | 4.5 / 2.2 / 2.1 / 2.6 |
| The same: backends | 14.7 / 13.2 / 20.0 / 13.0 | 15.0 / 13.4 / 12.3 / 14.6 |
| The same: WAL sender | 2.6 / 2.2 / 3.6 / 2.2 | 2.7 / 2.3 / 2.4 / 2.9 |
| The same: seconds | 2.6 / 2.2 / 3.4 / 2.0 | 2.5 / 1.9 / 1.6 / 2.0 |
| 300,000 inserts: seconds | 2.9 / 2.8 / 2.7 | 2.1 / 1.8 / 1.8 |
| 200,000 skewed updates: seconds | 2.5 / 2.7 / 1.1 / 1.5 | 1.4 / 0.6 / 2.8 / 1.3 |

The agent misses the aim of 1.5 µs, and the gain from sorting is not visible in the backends' total. The agent's profile
is now flat: no method has more than 5%.

## Rejected

Microseconds a row, as medians of interleaved statements of 1,000 rows, on PostgreSQL 15.

| Variant | 1 million rows | 8 million rows, two runs | Why not |
|---|---|---|---|
| The present statement, unsorted | 8.65 | 22.3 / 22.8 | |
| `=` instead of `= ANY (ARRAY[..])` | 8.35 | 21.3 / 22.6 | It allows the quadratic plan of `StalePlanIT` |
| No `RETURNING` | 8.51 | 21.3 / 22.4 | A batch with one conflict would need a second pass |
| Subscripts for fixed-width columns | 8.57 | 21.8 / 22.4 | No gain when tried in the agent |
| Scalars for five constant columns | 8.51 | 22.1 / 22.9 | No gain, and more plans |
| All four | 8.04 | 19.9 / 21.6 | |
| A table without Rowship's triggers | 6.95 | | See below |
| Sorted, 4,000 rows | | 17.9 / 19.1 | In the agent, collections rose from 0.6 to 2.1 µs a row, and the total did not fall |

The disabled triggers cost about a fifth of the cached statement. The likely cause is that PostgreSQL locks the row for a
`BEFORE UPDATE` trigger before it checks whether the trigger is enabled. Stamping needs that trigger.

## Not tried

- Replication origins for the WAL sender. They need PostgreSQL 16, one origin for each apply connection out of a
  default limit of 10, and further grants. The sender would still read each record.
- Binding the arrays straight from a block's columns. It would be a second apply path, for at most 1 µs of about 18.
- Huge pages for the shared buffers, which the profile suggests. They are a setting of the host.
