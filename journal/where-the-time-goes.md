# Where the time goes

## The question for separate hosts

How long does the main job take at full size (40 offices with 4 cores each, 12 million rows each, a backlog of 2 million changes under 3,000 live
edits/s), on fast links and on 10 Mbit/s, and what do the offices do meanwhile? One machine of 32 cores cannot answer that: the job needs 160 cores and
over 200 GB of tables, and offices that share cores wait for each other in ways that separate hosts do not. The smallest cluster that answers it has
40 hosts of 4 cores and one host for the load.

## Method

The hosts are virtual machines with 4 shared AMD EPYC cores and 16 GiB, whose speeds differ by a factor of 2. They have PostgreSQL 15 with set-up's settings, and
round trips of 20 ms through tunnels that use their own cores. `rowship bench --hosts` runs the `heavy` workload, as in `docs/performance.md`.
`benchmarks/sample_host.py` reads each host's kernel counters, processes, wait events and log position four times a second, and
`benchmarks/summarize_hosts.py` prints the tables. The returning depot is the sender, so the phases count the other 39 offices. Each run ended with right copies.

**The limit on fast links** is what PostgreSQL needs for the same 2 million changes without Rowship, on the same hosts with all 4 cores
(`experiments/postgres_alone.sh`, one run): 14 to 29 s, with a median of 20 s. At that cost for each change, the live edits and the applications take
0.2 of the 4 cores. So the limit is 21 s at the median host and 31 s at the slowest. At 15,000 edits/s they take about 1 core, which gives 39 s.

**The limit on 10 Mbit/s** is the backlog's bytes on one link, because hubs relay as they receive. A depot's link also carries the live edits. At 26
bytes for each change, the least that a model of the data allows, that is 52 MB through 1.25 MB/s less 0.08, or 44 s. At the measured 81 bytes it is 130 s
upstream, and 173 s downstream beside 3,000 live edits/s of 105 bytes.

## Before the work on thin links (7a61d93c)

| | Fast links, two runs | Depots on 10 Mbit/s | Both sides change 2 million rows; 100,000 conflicts | 15,000 live edits/s |
|---|---|---|---|---|
| **Time, s** | **58 / 63** | **218** | **79** | **131** |
| Limit, s | 31 | 44 | Over 31 | 39 |
| First row logged: half, 90%, last, s | 0.5, 0.6, 0.7 | 0.6, 0.8, 0.8 | 0.5, 0.6, 0.6 | 0.8, 0.9, 0.9 |
| Backlog logged | 26, 28, 28 / 22, 25, 27 | 176, 189, 215 | 32, 45, 46 | 58, 66, 81 |
| Backlog applied | 40, 49, 58 / 40, 51, 63 | 177, 192, 218 | 48, 60, 79 | 70, 96, 131 |
| Long tail, s | 9 / 12 | 27 | 19 | 35 |
| Live edit over four links: typical, slowest 1%, ms | 160, 375 / 147, 353 | 175, 680 | 183, 417 | 670, 2,560 |
| The same before the heal | 102, 152 / 93, 117 | 109, 178 | 106, 183 | 123, 195 |
| Local commit at the median office: typical, slowest 1%, ms | 6.4, 30 / 6.9, 43 | Not valid | 7.0, 36 | 8.6, 36 |
| **Core time of the first 90%, in percent** (first run) | | | | |
| Computing: applying backends | 60 | 18 | 57 | 50 |
| Computing: the agent | 14 | 6 | 12 | 11 |
| Computing: the WAL sender | 9 | 2 | 8 | 7 |
| Computing: applications, background processes, kernel, tunnels | 7 | 4 | 12 | 20 |
| Sending and receiving, in interrupts | 2 | 2 | 2 | 2 |
| On disk | 0.4 | 0.6 | 0.5 | 0.5 |
| Waiting for rows from the link | 1 | 54 | 2 | 2 |
| Waiting for the agent, commit order or locks | 6 | 9 | 6 | 6 |
| Waiting for the hypervisor | 2 | 4 | 1 | 2 |
| Why the last ones were last | Slower hosts, which needed 137 core-seconds in backends against the median's 100; the busiest depots, with 20 more in applications | The hypervisor took 39% of one host's time, and a full link leaves no room to make that up | The hypervisor took 10 to 17% of the head office and a hub, which also relay | The hypervisor, and slower hosts |

The cap of 10 Mbit/s applied to each depot's whole host, so the applications' SQL queued behind the backlog. That makes the commit times invalid, and
the load fell to 2,115 edits/s. An idle core counts as waiting for the link while the backlog is incomplete and fewer than two backends work.

What this says:

- **On fast links the hosts are busy,** so only less work helps. The median depot needs 100 core-seconds in backends, where PostgreSQL alone needs at most 80.
  The WAL sender adds 13 only to skip applied rows, and the agent 21. The live path takes 0.55 to 0.7 of the 4 cores, which is over 180 µs for each edit, against about 50 in a backlog.
- **On 10 Mbit/s they wait,** so only fewer bytes help. The first link was also just 77% full: its window closed whenever the receiver's log paused.
- **Five times the live load is the hard case.** It takes half of each host before the heal. The catch-up then misses the two minutes, and live edits wait for
  seconds behind the backlog.
- The backlog needs over 20 s to arrive even on fast links, which the fastest hosts wait for.

## The second question

Do column deltas and the other link encodings bring the catch-up on 10 Mbit/s near its limit when a hub encodes for six depots on busy cores, and do
the failover goals hold on 40 offices? Both depend on each office having its own cores, so they need the same 40 hosts. This time each link has its own cap.

### A busy host taken for a thin link (547a01c7)

The first run with the encodings had no cap at all, and took **218 s** instead of 58. The hypervisor took up to 1.4 of the 4 cores of three hubs, in bursts. Their
links measured as thin, the encodings then cost each hub 0.8 cores more, and its depots sat idle behind 6,000 to 8,000 rows/s. Live edits took 4.3 s at p99. No test
on one machine had shown this. The fix is in [thin links](thin-links.md). I skipped the run on 10 Mbit/s, which would have measured the same fault.

### Failover on 40 offices (547a01c7)

`rowship bench failover`, one run each, at 3,000 edits/s. The figures are the longest stall of any pair of healthy offices, and include up to 0.2 s of probe interval.
Each run ended with right copies and no conflict.

| Fault | Edits, s | Token handoffs, s | At the return to the tree, s |
|---|---|---|---|
| None | 0.6 to 0.9 | 0.5 to 1.2 | |
| A hub killed | 3.8 | 3.5 | **11.1** |
| A hub paused | 7.0 | 6.9 | **6.7** |
| A hub's database paused (the load fell to 1,969 edits/s) | 5.9 | 5.9 | **6.6** |
| The head office paused | 7.6 | The whole outage | **9.6** |
| The head office killed, and a hub promoted | 7.0 | 12.4 from the command | |

The return misses its 2 s, which seven offices had met. The hub whose database was paused also raised six history disputes, and each scanned all tables for 4 s.

## After the work on thin links (8e01a628)

The question is the second one again, with both faults fixed. Beside it, 43 further hosts ran the [subset benchmark](subset-benchmark.md#forty-partial-depots-on-separate-hosts), which needs
12 million rows at three offices and a hub that shares its cores with nobody. The hosts are not those of the first table, so only large differences mean anything. PostgreSQL
alone was not timed on them again.

| | Fast links | Each depot's link on 10 Mbit/s, two runs | 15,000 live edits/s |
|---|---|---|---|
| **Time, s** | **55** | **90 / 73** | **154** |
| Limit, s | 31 | 38, at the measured 22.5 bytes | 39 |
| First row logged: half, 90%, last, s | 0.8, 0.9, 0.9 | 0.9, 1.0, 1.0 | 0.7, 0.9, 0.9 |
| Backlog logged | 22, 24, 25 | 63, 73, 89 / 61, 69, 73 | 30, 40, 41 |
| Backlog applied | 34, 48, 55 | 64, 74, 90 / 62, 70, 73 | 50, 108, 154 |
| Long tail, s | 7 | 16 / 4 | 46 |
| Live edit over four links: typical, slowest 1%, ms | 136, 375 | 158, 748 / 162, 587 | 127, 596 |
| Local commit at the median office: typical, slowest 1%, ms | 5.7, 25 | 4.0, 17 / 4.4, 20 | 6.1, 22 |
| **Core time of the first 90%, in percent** (first run) | | | |
| Computing: applying backends | 56 | 41 | 53 |
| Computing: the agent | 15 | 19 | 13 |
| Computing: the WAL sender | 8 | 4 | 7 |
| Computing: applications, background processes, kernel, tunnels | 8 | 7 | 15 |
| Sending and receiving, in interrupts | 2 | 2 | 2 |
| On disk | 0.3 | 0.4 | 0.3 |
| Waiting for rows from the link | 2 | 11 | 1 |
| Waiting for the agent, commit order or locks | 9 | 14 | 7 |
| Waiting for the hypervisor | 1 | 1 | 1 |
| Why the last ones were last | Two hubs on slower hosts: 110 core-seconds in backends and 45 to 48 in the agent | Slower depots, which decode and apply on the same cores: 149 to 168 core-seconds in backends, 67 to 81 in the agent | A slow host whose applications took 63 core-seconds, and whose live edits now go first |

No link was taken for thin without a cap, and no office left its parent during a catch-up.

**What stands in the way now**

- **On 10 Mbit/s, the returning depot's hub.** In the second run, every office got the backlog at that hub's 32,000 rows/s, so the first link was 58% full. The hub decodes one
  link, encodes for five and applies. Its cores were 88% busy: 101 core-seconds in backends, 47 in the links' threads, and 12 in collections, which stop the whole agent for a fifth
  of the time. The next steps are less allocation in the codec, relaying a batch without encoding it again, and letting such a hub relay before it applies. The goal of 55 s needs 36,000 rows/s and no tail.
- **On fast links, PostgreSQL's own work.** 55 s is within twice the limit. [Replay and cores](replay-cores.md) shows that the backends alone nearly use up the goal's budget.
- **At five times the load, the slow hosts' cores.** Live edits fell from 2,560 to 596 ms at p99, and the median office from 70 to 50 s. The slowest rose from 131 to 154 s. I did not
  separate the throttle's share in that from the hosts'.

### Failover again

| Fault | Edits, s | Token handoffs, s | At the return to the tree, s |
|---|---|---|---|
| A hub's database paused | 6.1 | 6.2 | 1.6 |
| A hub can receive, but not send | 5.8 | 5.8 | 0.6 |
| The head office's database paused | 5.6 | The whole outage | 0.7 |

The return's stall was a handshake that read the log since the outage ([failover routes](failover-routes.md)). I had guessed a timer, because it was 5.5 s three times. The return after a
kill, with a cold agent, was not measured again, and a one-way cut of the head office not at all.

**A wrong guess about the disputes.** A marker had samples of 64 segments, and a busy depot sends about 150 before it fails over. With 256, `MarkerIT` shows no dispute after 80 segments in transit,
and fails with 64. But the hub whose database was paused still raised six disputes on the 40 hosts, of 90 to 356 IDs each. So that has another cause, which is not traced (T340).

## The question for 250 offices

What breaks when 243 partial depots share six hubs: the start, the live delay, one depot's backlog, the common return of a hub's depots, or a hub's death? On one
machine, 250 agents and servers would wait for 32 cores, which hid the cause of the failed start of 120 offices. A hub with its 40 depots would not show the
costs of 250 origins, nor the spread over the other hubs. So each depot gets the smallest host, with 1 core and 4 GiB, and the seven full offices get 8 cores.

## 250 offices

`rowship bench --workload scoped`, with the hosts of `docs/performance.md`. It is scaled down to 12 million rows, because a host's disk has 32 GB. Each column is one run. Each finished run had right copies.

| | First run (d4831ddd) | With shared reads and small vectors (513a6a85; 6 million rows) | Without the lock of the log's tail, and with longer slices | Also without the block cache's lock |
|---|---|---|---|---|
| Live p50; p99, ms | All hubs ran out of memory in 5 s | 176 to 445; 437 to 934, in intervals of 5 s | 132; 611 | 124; 330 |
| 2 million changes: half, 90%, last office, s | | About 200 for 221 offices; stopped at 240 | 145, 145, 187 | 149, 151, 152 |
| Where a hub's link threads were, in thread dumps | Decoding vectors | 45% at the tail's monitor | 43% at the cache's lock | Mostly idle |

The last two columns also had a receive slice that followed the sending's duration. It was replaced by equal slices without a new measurement ([C400](bug-C346-false-disputes.md)).

**The limit** is the returning depot's link: 2 million changes of 26 bytes need 42 s. The last run took 3.6 times that, and has no tail: every office waits for the first hub, which logged 13,500 changes/s.

| Core time of the seven full offices in the last run | Percent |
|---|---|
| Computing: the agent, of which three fifths in the links' threads | 25 |
| Computing: applying backends | 16 |
| Computing: everything else, with interrupts | 8 |
| On disk | 0.3 |
| Waiting for rows from the link, or for the first row | 21 |
| Waiting for the agent, commit order or locks | 18 |
| Waiting for the hypervisor | 12 |

**What stands in the way** is the first hub's CPU (T401). It was idle for only 10% of the time, and the hypervisor took 20%. The one thread of the returning depot's link decodes its backlog and filters the
250 channels that the depot has missed. In a sample of 6 s, it ran for 29% and waited for a core for 40%. Wrong guess: that the two locks limited this rate. Removing them shortened the live delay and the tail, but hardly changed the rate.
The next steps are a thread for each direction, and less work for each segment and link: a hub visits 3,000 segments a second for each of its 41 links.

**A hub's death.** All 41 depots had new links within 2 s, spread 8, 9, 8, 8 and 8 over the other hubs, and no full office raised a dispute. The stall of edits was not measured, because `bench failover` never
became ready. Its 46 token probes made about 130 handoffs a second, and three depots with one core fell minutes behind. Each had then deferred thousands of transfers, and `PartialEntries.findReadyEntry` and
`TransferGate` scan all of them for each step of a row's chain. They drained at about 50 changes a second, also after a restart, and the last needed 9 minutes (T400).

**The common return still fails** (T341). The head office changed 11 million rows in transactions of 10, while the first hub's 41 depots were cut off for 8.5 minutes. Five minutes after the heal, one of them was current. The others
each had about 10.6 million changes left, and `status` estimated 44 minutes, so I ended the run without checking the copies. The other hubs' depots lagged by about a second. The hub's link threads used 2.9 cores, and 72 of about 84 samples were in
`BacklogGate.enter`. The shared read had passed in one process, with 40 links. Why it fails here is not traced; the gate's `notifyAll` for each small read, and the 250 channels, are the suspects. No depot was offered a snapshot, which a first copy of under a minute suggests would have been far faster.

Not measured: a depot on 1 Mbit/s, the headroom, the token rate, idle costs, `verify`, and a migration.

## 40 offices on the release's code (3fa12766)

| | Fast links | Each depot's link on 10 Mbit/s |
|---|---|---|
| **Time, s** | **136** | **186** |
| Limit, s, on the earlier hosts | 31 | 44, at the measured 26 bytes |
| Backlog logged: half, 90%, last, s | 33, 36, 36 | Not sampled |
| Backlog applied | 42, 87, 136 | 67, 87, 186 |
| Core time of the first 90%, in percent: backends, agent, other computing, disk, waiting, hypervisor | 50, 13, 15, 0.5, 13, 8 | Not sampled |

These are far worse than the 55 and 73 s above, mostly in the tail. The median office needed 89 core-seconds in backends, against 100 in the first table. The last five needed 125 to 221, and the hypervisor took another 18 to 165.
The network of 250 offices ran in the same pool at that time. So slow hosts explain much of it, but no earlier commit ran on these hosts, and a regression is not excluded. The catch-up's throttle gives a slow host's live edits
precedence, which also lengthens that tail.

## The questions for release 0.5.0

Is the catch-up slower than with 0.4.0 on the same hosts, what bounds it on fast and thin links now, and does the fault run keep the 2 minutes after this release's changes? The last
table could not tell a regression from slow hosts. The answers need each office on its own 4 cores, so the smallest cluster is again 40 hosts and one for the load.

### The main job before this release's changes of speed (827bc112)

All columns are from the same hosts, within half an hour. Each run ended with right copies. The limit is `experiments/postgres_alone.sh` on the benchmark's own table, in one run:
**25 s at the median host and 43 s at the slowest,** without live edits. On 10 Mbit/s it is 47 s, at the measured 29.6 bytes a change. There, each depot's agent capped its own link.

| | 0.4.0, fast links | Fast links, two runs | Depots on 10 Mbit/s |
|---|---|---|---|
| **Time, s** | **84** | **84 / 74** | **94** |
| First row logged: half, 90%, last, s | Not sampled | 1.6, 1.7, 1.8 / 1.5, 1.6, 1.6 | 1.6, 1.7, 1.7 |
| Backlog logged | Not sampled | 18, 20, 21 / 17, 17, 17 | 73, 86, 93 |
| Backlog applied | 42, 62, 84 | 38, 59, 84 / 36, 50, 74 | 74, 86, 94 |
| Long tail, s | 22 | 25 / 24 | 8 |
| Live edit over four links: typical, slowest 1%, ms | 143, 417 | 103, 307 / 119, 321 | 260, 1,033 |
| Local commit, slowest 1% at the median depot, ms | 61 | 28 / 26 | 16 |
| Core-seconds of the median depot: backends, agent, WAL sender, all | 97, 18, 14, 152 | 87, 21, 13, 132 / 84, 17, 12, 127 | 113, 52, 14, 205 |
| **Core time of the first 90%, in percent** (last run) | | | |
| Computing: applying backends | | 59 | 38 |
| Computing: the agent | | 12 | 18 |
| Computing: the WAL sender | | 8 | 5 |
| Computing: applications, background processes, kernel, tunnels | | 6 | 7 |
| Sending and receiving, in interrupts | | 2 | 2 |
| On disk | | 0.7 | 0.7 |
| Waiting for rows from the link, or for the first row | | 3 | 14 |
| Waiting for the agent, commit order or locks | | 7 | 13 |
| Waiting for the hypervisor | | 2 | 2 |
| Why the last ones were last | | Slow hosts, with 125 to 153 core-seconds in backends, and up to 97 stolen | The same hosts, with 167 to 175 in backends, and one with 109 stolen |

**There is no regression,** so the 136 and 186 s above were the hosts. The run of 0.4.0 is handicapped, though: it followed an attempt that filled one disk, because both releases' networks shared it, and it wrote 7.6 GB of WAL against 4.0.

**Fast links are within 1.5 times the limit at the median, and 1.7 to 2.0 times at the last office.** The goal of 30 s assumed a limit of 15 s, from a narrower table.
Before the cut, the live edits take 0.8 of a depot's 4 cores: 0.26 in the agent, 0.26 in its backends, and the rest in applications and the host. That is 29 of the 127 core-seconds, and leaves 98 for the backlog, where PostgreSQL alone has 4 cores for 25 s.
`perf` shows no further target. In a catch-up, the largest symbols are B-tree comparisons, lz4 of page images and the buffer table, with 4% each. With live edits alone, no Java method has 0.2% of a hub. A profile with the flight recorder was useless, because its start made the JIT compilers take 16%.

**On 10 Mbit/s, every office waited for the first hub,** which logged 12,000 to 27,000 changes/s for 37 s, and about 40,000 in its last 25 s. Its links had switched between the encodings and whole rows up to five times.
That led to [a worse fault of the same rule](bug-N11-shaped-link-never-thin.md).

### The first fault run of 0.5.0 (5a3970c1)

It used `torture/forty_hosts.txt` with the new seed 2701 and real power losses. A cut office reached neither the head office nor a hub, and a slow disk had 200 operations and 20 MiB a second.
The code had the fix of Y1 and the first two changes for Y7, but none for Y4.

| | |
|---|---|
| Faults; committed transactions | 139; 241,810 |
| Lost, doubled or misordered edits, second writers | None |
| Equal copies, in seconds after the last edit | **150** |
| Caught up: half, 90%, last office | 7, 36, 127 |
| Token requests granted; of those with a healthy requester, holder and head office, within 1 s | 26%; 60% |

The last office merged a snapshot for 159 s, mostly in attempts at an exchange, and then spent 90 s on unique values that waited for each other, one retry at a time.

**The checker also found six false conflicts,** all at one depot that had been restored from a base backup and was then disputed. It listed other offices' edits as superseded losers, although its own edits from just before the backup
had replaced them. No edit was lost, and no conflict stayed open. It is a form of V2, and its cause was not traced.

### The main job after the changes (de107664)

These are other hosts of the same kind, and single runs with right copies. No uncapped link was taken for thin.

| | Fast links | Depots on 10 Mbit/s |
|---|---|---|
| **Time, s** | **57** | **88** |
| Limit, s | 25 at the median and 43 at the slowest of the earlier hosts | 41, at the measured 25.4 bytes |
| First row logged: half, 90%, last, s | 1.2, 1.3, 1.4 | 1.3, 1.3, 1.4 |
| Backlog logged | 22, 22, 27 | 59, 72, 88 |
| Backlog applied | 35, 49, 57 | 60, 72, 88 |
| Long tail, s | 8 | 16 |
| Live edit over four links: typical, slowest 1%, ms | 137, 348 | 174, 483 |
| Local commit at the median office: typical, slowest 1%, ms | 9.8, 32 | 5.3, 21 |
| **Core time of the first 90%, in percent** | | |
| Computing: applying backends | 57 | 44 |
| Computing: the agent | 15 | 21 |
| Computing: the WAL sender | 8 | 5 |
| Computing: applications, background processes, kernel, tunnels | 6 | 7 |
| Sending and receiving, in interrupts | 2 | 2 |
| On disk | 0.4 | 0.4 |
| Waiting for rows from the link, or for the first row | 2 | 8 |
| Waiting for the agent, commit order or locks | 7 | 12 |
| Waiting for the hypervisor | 2 | 1 |
| Why the last ones were last | Slow hosts, with 117 and 135 core-seconds in backends against the median's 79 | The hypervisor took 73 core-seconds of the last; the one before needed 154 in backends |

The returning depot's link turned thin after 2 s instead of 6, and carried whole rows for another 1.5 s instead of 8. The median office fell from 74 to 60 s, but that includes the change of hosts.

**What stands in the way**

| Goal | Reached | Obstacle |
|---|---|---|
| Fast links, the median in 30 s | 35 to 38 s | PostgreSQL alone needs 25 s, and the live edits take a fifth of the cores, which makes 31 s. The WAL sender's 8% [cannot be avoided](wal-sender.md) with a slot |
| Fast links, the last within twice PostgreSQL alone | 1.7 and 2.0 times the slowest host's time | Met between the slowest hosts. It was not measured for each host with its stolen share, which changes by the minute |
| 10 Mbit/s, the last in 60 s | 88 s; the median in 60 | CPU. The first hub was 94% busy, and passed on 34,000 changes/s where its link carries 49,000. The encodings and the longer run raise a depot's work from 120 to 192 core-seconds, and a slow depot's to 280, which is 70 s of its cores. Of the increase, 31 are in backends, which look up each update's base, and 32 in the agent, half of them in the link's thread. Applying a delta without its base would save the lookup, but the office could then not relay or restore that change |
| 30 bytes a change | 25 | Met |
| Live p99 of 300 ms | 307 to 348 ms, and 483 on thin links | Every stage [waits in the run queue](catch-up-latency.md), and the p99 is 125 to 228 ms without a catch-up |
| Commit p99 of 20 ms | 26 to 32 ms, and 21 on thin links | A commit flushes the applier's WAL too, so [a quarter less costs a quarter of the catch-up](catch-up-latency.md#the-price-of-a-connection) |

Not measured for this release: the `realistic` workload's bytes on 40 hosts, many depots that return at once, and a start of 40 offices on few cores.

### The fault runs after the changes (0311af69)

Each ran once, with a new seed and as the first one did. Three later repairs concern retirements, evicted links and the check of markers.

| | `forty_hosts.txt`, seed 2702 | `forty_hosts_outage.txt`, seed 2703 |
|---|---|---|
| Faults; committed transactions | 139; 237,672 | 23; 241,408 |
| Lost, doubled or misordered edits, false conflicts, second writers | None | None |
| Transactions that had not left a destroyed disk | 12 | 0 |
| Equal copies, in seconds after the last edit | **74** | **53** |
| Caught up: half, 90%, last office | 7, 16, 53 | 7, 22, 34 |
| Table exchanges after set-up | 31 | 0 |
| Healthy token requests granted within 1 s | 59% of 7,055 | 72% of 19,762 |
| Their most frequent causes of failure | Behind a backlog 1,093; no answer of the manager 928; pending 402 | Behind a backlog 4,651; pending 481 |

These are the first fault runs at full size that keep the 2 minutes. They cannot say how much [causal order](interleaved-backlogs.md) and [the changes of the exchange](bug-Y4-snapshot-causes.md) each gained, nor how much the other hosts did.
The goal for tokens, 99%, [is far away](bug-Y7-tokens-behind-backlogs.md).

**Neither record passes the checker as it is.** It reports 34 and 19 client errors without a fault, and nothing else. Each is a lost connection or a statement timeout that the client's host dated
0 to 68 ms before the start of a kill, a restore or a clock step of the same office, which that office's host dated. The hosts' clocks agree only within tens of milliseconds, and the checker allows no difference.
The offsets were not measured, and the checker was not changed. It needs a stated tolerance for separate hosts, or both times from one clock.
