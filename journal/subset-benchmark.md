# What a partial depot costs

`rowship bench subsets` runs a head office, a hub, one full depot and several partial ones. A shipment has two of 33 sites. The busiest site is an end of 32% of
them, and the least busy of 3%. A factor is a depot's cost, divided by the full depot's cost times that depot's share of the shipments.

All figures are from commit 1040e6bc, from **one run each**, on 4 cores that other work shared, at a load average of 120 to 240 on 32 cores. Links had 10 Mbit/s.
Elapsed times are upper bounds. CPU times include the JIT compiler of agents that had just started. Each run ended with exactly the right rows at each office.

| Run | Options | Scaled down from the goals |
|---|---|---|
| A | `--depots 3 --rows 1000000 --rate 1000 --live-duration 60s` | 1 million rows instead of 12; 3 partial depots instead of 33 |
| B | `--depots 12 --rows 100000 --rate 1500 --live-duration 60s` | 12 partial depots instead of 40. It reached 732 edits/s instead of 3,000 |

## Disk, link and apply time: at most 1.5 times a depot's share

| Run A, share of the rows | 100% | 31.8% | 4.2% | 3.1% | Goal |
|---|---|---|---|---|---|
| Tables and the schema `rowship`, MB | 653 | 206 (0.99) | 31.6 (1.08) | 24.2 (1.13) | Met |
| Link, first copy, MB | 54.8 | 17.8 (1.02) | 2.5 (1.07) | 1.8 (1.09) | Met |
| Link, catch-up, MB | 57.0 | 20.5 (1.13) | 2.9 (1.22) | 2.2 (1.27) | Met |
| Link, 60,000 live edits, MB | 6.2 | 2.8 (1.44) | 0.53 (2.03) | 0.42 (2.19) | **Missed** by small depots |
| CPU, catch-up, s | 45.4 | 20.6 (1.43) | 7.5 (3.9) | 7.0 (5.0) | **Missed** by small depots |
| CPU, live edits, s | 36.7 | 33.5 (2.9) | 19.0 (12) | 17.0 (15) | **Missed** |

The small depots' live traffic is 56 to 71 kbit/s. They get about 30 to 40 edits/s, so most rounds of 32 ms probably carry one edit, with a round's fixed bytes
and CPU. That was not profiled. The CPU time also has the capture of a depot's own edits, which the full depot lacks. In run B, the schema `rowship` had at least 4.6 MB
at each depot, so the disk factor of a depot with 3,000 rows was about 2.3.

## A change of all 12 million rows: 40 s at 10 Mbit/s

Run A's bytes, multiplied by 12:

| Share of the rows | 100% | 31.8% | 4.2% | 3.1% |
|---|---|---|---|---|
| Time on the link, extrapolated, s | 547 | 197 | 28 | 21 |
| Elapsed for 1 million rows, measured, s | 48 | 21 | 8.8 | 8.8 |

A depot with the average share of 6% would need about 40 s of its link. But both small depots took 8.8 s, where their bytes need 2 s. The hub reads the whole log for
each depot, and used 10.7 s of CPU for the four. If that time grows with the rows, it is about 105 s here. So the link allows the goal, and **the goal is not shown**.

## First copies

The bytes follow a depot's rows, as above. **The hub's reads do not:** it read 4.15 million shipments for 4 depots in run A, and 1.8 million for 13 in run B. That is at
least the whole table for each depot, although both scope columns have an index. The count includes anti-entropy. The goal of one read for all is **missed**.

## A hub with 40 partial depots at 3,000 edits/s: under 1 core

In run B, the hub's agent used 28.3 s of CPU in 123 s. Its threads for the 14 links used 10.4 s of that, for filtering, encoding and TLS, by samples of `/proc`.
For 40 links at 3,000 edits/s, that is 0.24 cores if the cost follows the rounds, and 1.0 if it follows the edits. The goal is **not measured at its size**. The benchmark does
not count how often a segment is decoded.
