# What the fixes of 0.4.0 cost

341642e1 (0.3.0) and 939e7ba1 alternated three times on 32 AMD EPYC cores, with the two commands in [Performance](../docs/performance.md). Each run ended with
identical copies. The virtual CPUs waited for their host for 4 / 17 / 2 s in the runs of 0.3.0, and for 25 / 3 / 24 s in the others.

| Measure | 0.3.0 | 939e7ba1 |
|---|---|---|
| Catch-up of 2 million changes, s | 17.6 / 14.5 / 13.7 | 15.2 / 15.0 / 16.8 |
| Live p99 meanwhile, ms | 373 / 196 / 291 | 206 / 358 / 271 |
| Commit p99 meanwhile, ms | 219 / 16 / 15 | 60 / 16 / 55 |
| Link bytes for each change | 78.6 / 78.6 / 78.6 | 78.7 / 78.6 / 78.9 |
| Single inserts/s | 7,303 / 8,008 / 7,120 | 7,876 / 7,678 / 7,390 |
| Single updates/s | 7,946 / 8,267 / 8,164 | 8,200 / 8,574 / 7,459 |
| Single deletes/s | 7,840 / 8,401 / 7,567 | 8,030 / 8,102 / 7,998 |
| Bulk inserts, 1,000 rows/s | 58 / 59 / 49 | 48 / 46 / 43 |
| `COPY`, 1,000 rows/s | 50 / 48 / 52 | 38 / 38 / 36 |
| Bulk updates, 1,000 rows/s | 36 / 44 / 40 | 37 / 36 / 33 |
| Bulk deletes, 1,000 rows/s | 97 / 96 / 99 | 101 / 101 / 88 |

The catch-up and single rows are within the variation. Bulk inserts lost 21%, and `COPY` 23%, with no overlap between the runs. The cause was not isolated. The
likely ones are [restoring `lastval()` for every role](application-limits.md), and the [check for stale keys](stale-keys.md).
