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

## Second round

The benchmark now runs on separate hosts, and only every tenth shipment has a scan. All figures are single runs on 4 cores of a host with a load average of 100 to 500, so
only bytes and counts are exact, and CPU times are upper bounds.

### The share of a full depot's cost is the wrong limit for light traffic

A thread profile of the smallest depot under live edits had no large item: in 40 s, 1.6 s of JIT compilation, and 0.2 to 0.7 s for each of seven threads. Its server ran
130 transactions a second. That suggested a fixed cost, so the control was a **full** office in a network that has only the small depot's 30 edits/s.

| 110 s of live edits, with column deltas | Link | CPU |
|---|---|---|
| A full depot among 1,000 edits/s | 2,000 kB | 45.5 s |
| 3% of that, the benchmark's limit | 62 kB | 1.4 s |
| A partial depot that holds 3% of those edits | 290 kB | 25.8 s |
| A full depot among 30 edits/s (`--depots 1 --rows 1000 --rate 30`) | 292 kB | 28.9 s |

So the partial depot costs 0.99 and 0.89 times what its rows cost alone, and 4.7 and 18 times its share. The first reading meets the goal, and the second does not. What stands in
the way of the second is the fixed cost of any office: a frame, an acknowledgement and two commits for each round, and the agent's polling. Only rounds of about a second could
amortize the rounds, and nobody wants that delay. This network had 7 writing offices; the counters of each further one cost a partial link one empty segment a second.

### Fewer rounds and reports

A busy partial link now has a round each 100 ms unless it has a shared change or 80 changes, and one progress report a second after a burst of six.

| 60 s at 1,000 edits/s, whole rows, 6 partial depots | Before | After |
|---|---|---|
| Link of the depot with 3% | 397 kB | 349 kB |
| Link of the depot with 7% | 666 kB | 608 kB |
| CPU of the depot with 3% | 15.6 s | 15.5 s |

Wrong guess: that rounds were most of the CPU time. The gain is 9 to 12% of the bytes, and no CPU; the two limits were not measured separately. A report lists each origin
that has changed, so its limit should gain more with more offices, which was not measured.

Rejected: reports that state only the depot's own changes. A confirmation is valid only if the report also names the competing changes that the parent had applied.

In that comparison, the unlimited link of the full depot was judged thin, and the limited links were not, so the factors were 5 to 11. The benchmark now forces one encoding.

### First copies

The requests that wait for the builder's lock are built from one scan, with the union of their subscriptions. All readers share one pending block for each depot; a block for each
reader and depot would take about 100 MB for 40 depots. A single small snapshot is read by one query, so that the server can use an index of the scope.

| 1 million rows, a full depot and 3 partial ones | Before | After |
|---|---|---|
| Shipments that the hub read | 4.15 million | 2.19 million, of which 1 million for the full depot |

Snapshots after an outage are still built one at a time, because each omits other changes.

### A change of all rows

One thread needs 0.5 to 0.6 µs for each change of a block: 0.18 to decompress and parse, 0.2 to create the changes, 0.09 to index them, and 0.07 to select and encode 3%.
That is 7 s for 12 million, besides reading the log, so decoding only the keys was not built. With column deltas, 1 million changes took 0.38 MB on the link of the depot with 3%,
and 2.1 MB at 32%. Twelve times that is 4 and 20 s at 10 Mbit/s. The depot's CPU time was 6.2 s, of which 1.7 s in SQL, 1.5 times its share. Its elapsed time of 16 s
is that of 4 cores shared by 6 offices, so these runs do not show the 40 s.

The harder case is an outage of days, with 260 million changes a day: the hub would filter for minutes for each depot. The catch-up planner now runs on partial links too, with
the share of held changes that the filter has seen.

## Forty partial depots on separate hosts

One run of 7f099f21, which is 5639034f with a marker's larger sample count: `rowship bench subsets --depots 40 --sites 40 --rows 12000000 --rate 3000 --mbit-s 10 --delay-ms 8`, with the encodings forced. The head office
and the hub had 8 cores, the full depot 4, and each partial depot 2. Each office ended with exactly its rows. Factors compare a depot with its share of the full depot's cost.

| Measure | The depot with 29% | With 13% | With 2.5% | The hub |
|---|---|---|---|---|
| Disk: tables; the schema `rowship` | 1.00; 0.09 | 1.31; 1.20 | 1.17; 1.55 | |
| First copy: time; link; CPU | 2 min; 1.01; 1.2 | 86 s; 1.04; 1.4 | 42 s; 1.07; 6.6 | Read 60 million rows, five times the table |
| Live: link; CPU | 1.4; 2.3 | 1.9; 5.1 | 4.4; 24 | 0.58 cores to filter and send, at the 1,947 edits/s that the load reached |
| All return after a change of every row: time; link; CPU | 7 min; 1.03; 1.2, by a snapshot | 7 min; 0.14; 7.7 | 7 min; 0.19; 24 | 526 core-seconds to filter and send |

**The common return is the hard case, and misses the two minutes** (T341). Each depot's thread reads and decodes the 12 million changes itself: 13 core-seconds each, as the estimate above says.
Together they allocate so much that collections stopped the hub's agent for 45% of the time, while more than half of its cores were idle. All depots advanced at 28,000 changes/s of the
hub's log, with nearly empty links. The fix is one reader for all depots that are behind on a channel, as first copies share one scan, and a heap that follows the number of links.
One depot that returns alone was not measured at this size, so the goal of 40 s is still not shown.
