# A hub's CPU and memory

All figures are single runs of the two programs in `experiments/hub-load/`, which have the production shippers and codecs, and no database or socket. The host's load average
was 150 to 350 on 32 cores. So counts and allocated bytes are exact, CPU times are comparable only within a table, and elapsed times say little.
Compile both against `target/rowship.jar` and `target/lib`, and run them with the agent's JVM options.

## Partial depots that return together

Forty depots took 7 minutes for 12 million changes ([the run](subset-benchmark.md#forty-partial-depots-on-separate-hosts)). A cache of decoded blocks existed. But it held half a second of
a backlog, the depots connected seconds apart, and nothing brought them together.

| Design | Result |
|---|---|
| One reader that filters for all, with a queue for each depot | Not built. The depots' rates differ tenfold, so a bounded queue must soon drop one, which then needs a second reader |
| The leader waits for followers, down to a least rate | Not built. It needs a rate, and groups that are all throttled to it never merge |
| One link decodes at a time, and the longest backlog goes first | Chosen. Nobody waits while the decoder is idle. Otherwise the last links catch up with the others, and then share their blocks |

A link passes the gate after 20 ms anyway, because its thread also sends its live changes. A turn takes the entries of one query, and does not depend on the bytes that the link has sent.
So all links visit the channels in the same order. A decoded block is a few flat arrays, from which only held rows become objects.

| `HubLoad`, 40 links that connect within 3 s | Changes read | Links' CPU | Allocated | In collections |
|---|---|---|---|---|
| 1.5 million changes of one origin, deltas: before | 58.6 million | 70 s | 60 GB | 25.8 s |
| After | 1.5 million | 36 s | 11.5 GB | 3.1 s |
| 60,000 single edits of 210 origins | 61,000 | | | |
| 1 million changes, where a depot takes 5,000 a second | 1.6 million | 16 s | 6.6 GB | 2.2 s |

In the last run the median depot ended after 28 s, and the busiest after the 61 s that its rows need. The second row includes one more change, which I did not measure alone: a filtered batch was encoded with
new models of 1 MB, for sharing that could never happen. Decoding is now 4% of the links' time, and the link codec 70%.

## 250 origins exhausted the heap

The first run on 250 hosts ended within 5 s, with every hub out of memory. A link that fell behind the log's tail read up to 128 kB ahead in each channel, which took several times that as objects.
`HubLoad -Dorigins=250 -Drows=30000 -DsegmentRows=1 -DliveRate=300 -DfullLinks=2` with 412 MB reproduced it, and now catches up.

- Partial links and handshakes share one cache of stored entries, and hold one entry of each channel themselves.
- A read of a full link or the applier shrinks with the number of channels and readers. I did not move them to the shared cache. They take one entry of each channel in turn, so a cache that is too small
  for one query of each channel would run a query for each entry.
- With a heap of over 1 GB, the tail has 40 entries for each channel.

## The hub of a returning depot on thin links

`RelayLoad` explains that hub's 47 core-seconds: 13 to 17 µs for each of 2 million changes, and 59 µs for each of 220,000 live edits, which each link encodes with its own models.
The variants of each comparison ran at once on one core. Run one after another, equal code differed by a third.

| µs and bytes allocated for a change | The hub receives | It sends to five | Link bytes: in, out |
|---|---|---|---|
| Before | 5.5; 2,370 | 7.5; 4,200 | 22.3, 23.7 |
| An arithmetic coder without branches | 5.7; 2,370 | 7.7; 4,200 | 22.3, 23.7 |
| And one bit for a field that repeats its value | 5.2; 2,370 | 7.2; 4,260 | 22.2, 23.5 |
| And the hub relays a batch as it has arrived | 5.0; 3,230 | 3.2; 1,350 | 23.6, 23.6 |

So the hub saves 37% of the time and 30% of the allocation. The depot's link carries 6% more, as much as the others did already. Models of a quarter of the size, instead of half, took 24.1 bytes.

**Wrong guess:** that mispredicted branches were the coder's cost. Removing them gained nothing.

Not built:

- **Relaying before applying.** The link's thread now needs about a third of a core at full speed, which the scheduler gives it beside the applying backends. Their work would only move to the end.
- **Packing the rows that wait to be applied.** They are about nine objects each and survive collections, so they are probably most of the pauses that remain.
- **One encoding of a live round for all links.** Each link omits its own depot's edits, and new models for 96 changes would take many more bytes.

## Live edits of 250 origins

At 3,000 edits/s, 40 partial links took 0.72 cores, or 6 µs for each edit and link, mostly in cache misses. Visiting only the channels with changes in a round left 0.62. A round at 30,000 edits/s has 2.6 times
as many segments, and was not measured.

A busy partial link had a round each 100 ms, which saved [a tenth of a small depot's bytes](subset-benchmark.md#fewer-rounds-and-reports) and took half of the goal of 200 ms. The interval is now 25 ms, less than the log's own round.
