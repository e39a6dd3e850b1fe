# What grows with the number of offices

The target has 250 offices: a head office, 6 hubs and 243 partial depots. With release 0.3.0, 120 offices did not start, and one `ADD COLUMN`
logged 2,268 warnings among 80. In the first run on 250 hosts, all six hubs ran out of memory within 5 s of live traffic.

All measurements below are from one 32-core machine with a load average of 130 to 330. So they are counts, bytes and shares of profiles, and
no elapsed times. Each is a single run. Figures marked *computed* come from reading the code.

## The heap

A JVM cannot change its collector or its heap limit while it runs. The options were:

| Option | Result |
|---|---|
| One large limit for all | Serial collection sizes the young generation only after full collections, and uses one core. G1 costs a depot too much memory |
| The launcher asks a JVM for the role | A second JVM start before each agent's, when a hub's restart is urgent |
| The agent writes JVM options into its directory | They would outlive upgrades, and a damaged file would stop the JVM |
| The agent writes one word, which selects a packaged file | Chosen. An unknown word gives the standard profile |

A hub counts the depots that can fail over to it. An office that becomes a hub gets its profile at its next start, which also follows an
`OutOfMemoryError`. G1 was chosen over the parallel collector because it grows and shrinks by itself and avoids full collections. The two were not compared.

| Idle after a first copy, MiB | Resident | Proportional | Anonymous |
|---|---|---|---|
| Standard profile, the head office of 13 offices | 189 | 141 | 138 |
| Partial profile, two depots | 161, 164 | 113, 116 | 109, 112 |
| Hub profile | 265 | 216 | 213 |
| Partial profile with 249 offices and 240 origins, after live traffic | 182 | | 130 |

The goal of 128 MiB was stated for the proportional size. It is met in a small network and missed among 250 offices: on 250 hosts under live traffic, a small depot had 190 MB resident and 138 MB anonymous.
The hubs there had 1.1 to 1.9 GB, and none ran out of memory, also because their links now share their reads of the log.
The resident size adds 50 MiB of class
archive and 15 MiB of the JVM's library, which are clean file pages. The heap is 43 MiB of the rest. Full depots keep the standard profile, because their catch-up needs it.

## A migration

Each office writes one row in the new schema version. That row blocks its channel at each office that has not yet run the migration. Each such channel was
retried four times a second, and logged a warning. Now it is tried once, and again when the catalog changes. One warning for all channels follows after a minute.
With 250 blocked channels for 20 s, the scheduler starts 251 transactions and logs nothing (`ApplySchedulerTest`). Each office still applies a row of each other office.
Among 14 real offices, one `ADD COLUMN` and an outage of the head office logged no warning. Release 0.3.0 logged 21 among 7, and 156 among 20.

One test waited for the warning as a sign that a segment had arrived. It now reads the log's table.

## Dependency vectors

Bytes for each live edit in segment headers, at 3,000 edits/s spread evenly over all origins (the model in `SegmentHeadersTest`):

| Origins | In the log | On a fast link | On a thin link | Without vectors: log, fast, thin |
|---|---|---|---|---|
| 40 | 66 | 9.5 | 0.9 | 6.8, 1.9, 0.1 |
| 250 | 944 | 56 | 1.8 | 15, 3.7, 0.1 |
| 400 | 1,681 | 72 | 2.0 | 16, 4.2, 0.1 |
| 1,000 | 4,667 | 119 | 2.3 | 18, 6.2, 0.1 |

The earlier estimate of 40 Mbit/s at 400 offices was wrong for links: frame compression leaves 1.7 Mbit/s. The model has few distinct vectors, so real ones may
compress less. With 240 synthetic origins at 1,000 edits/s from a real head office, a hub's link carried 28 kB/s and a partial depot's 4.8 kB/s.

The real cost was elsewhere:

- **Heap.** A vector of 250 entries took about 5 kB as a sorted map of boxed numbers, by the heap dump of the 250 hosts. It now takes 1.5 kB in two arrays.
- **The log's limit** counted 200 bytes and the payload for a segment, a quarter of its real size. It now counts the vector.
- **The log itself** still gets 2.8 MB/s of vectors at each full office, and fills its budget sooner.

Sending only the entries that changed since the origin's last segment would save about 40% at 12 edits/s for each origin. It would also make a filtered
segment depend on dropped ones. It was not built. A parent could lower a partial child's entries to the last change that the child holds. That would also
save the child's rows in `rowship.awaited_dependency`, and is the next step.

## A common start

A start of 120 offices had failed with timeouts of links. Two causes grow faster than the network, so it was probably not only the CPU. That start was not repeated.

**Recovery reports.** After a database start, an office asks its neighbors for reports, and their neighbors if they have not resumed either. After a
common start, that is every office. Each first answer made all requests obsolete, and they were repeated at once: cubic in the offices. `RecoveryRequests` now
gives an office with children 128 requests a second, and lets all others share 512. The rule of which reports suffice is unchanged.

| A simulated common start | Before | After |
|---|---|---|
| Routed messages, counted on each link, at 30 offices | 115,778 | 41,096 |
| The same at 60 offices | Not counted | 80,130 |
| The same at 250 offices | Not counted | 384,494 |
| Frames at 60 offices | 96,663 | 13,637 |

The two runs of 60 offices had different seeds. The run of 250 went on with writes at all offices and a hub's cut links, and passed all checkers.
The price: if all of 250 offices reboot and the hubs cannot catch up, a depot needs minutes to prove its own recovery.

**TLS handshakes.** A child dials twice a second while its link is stalled. The handshakes ran on the event loop of all links, and so stalled further links.
At an overloaded hub with six depots, they were 39% of the profile's samples. They now run on up to four other threads, and are skipped if the dialer has given up.
The gain was not measured.

**Markers** are quadratic, as any change of each office is: 870 crossed the links at 30 offices, and 3,540 at 60, in 575 and 1,156 messages.

## Other costs

All are *computed*, for 250 offices.

| What | Before | Now |
|---|---|---|
| A join or a new key | The keys of all offices crossed each link in both directions | Only the new key |
| An upgrade or a join | The releases of all offices crossed each link twice in each direction, and were all stored again | Only the changed entry |
| The search for a parent while all hubs are down | 80 handshakes a second at each parent | 7, because the interval follows the network's size |
| An idle agent's membership | All rows were read and encoded as JSON five times a second | One digest query |
| A lookup in the topology | A scan of all offices, inside loops over all offices | An index |
| A sweep of the log | Two to four queries for each channel | One query, and those for a channel with something to delete |
| The age of a hub's backlogs | 10,000 index probes a second | Only for channels that are behind |
| Forty links that open at once | Up to one pooled connection each | 16, and then two more a second |
| `verify` | 250 concurrent calls met a limit of 128 threads, which drops offices from the comparison | 2,176 threads, on demand |

No change was needed for these:

- Default fallbacks spread a hub's depots evenly over the other hubs.
- A link has one thread, and no database connection of its own. Rowship uses none of PostgreSQL's replication origins. A hub with 80 links has about 150 file descriptors.
- Status reports cross a link at one a second, and progress reports have only what changed.
- `wait` sends one request and one reply over each link in each round.

Still growing: `verify` compares a scoped table with one partial depot at a time. A hub stores a mark of about 6 kB for each link every second. Each office
writes the status of all offices every 10 s, which was 10% of the samples at a busy depot.

## Not measured

- The simulation at 1,000 offices was stopped during its start, after 2.5 CPU minutes and at 7 GB. Its fake storage rebuilds the topology for each office in each round.
- The token rate, and the times of `wait`, `verify` and a rolling upgrade, need an idle machine or separate hosts.
- An idle depot's agent took 0.08 cores among 8 offices and 0.10 with 249 in its topology, without the compiler. At that load the difference is noise, and
  the 241 further offices sent no status reports.
