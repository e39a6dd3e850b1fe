# Closed incarnations

## Problem

Knowledge has an origin for each database start, and was a hash map that most operations copied or scanned. These grew with it:

| Where | How often |
|---|---|
| Copies and scans in the log writer, the applier, the shipper, frontiers, the key counter and confirmations | Each commit, or each 200 ms |
| The stored mark of each peer, and the compaction of `rowship.knowledge` | Each second |
| The hello, and the flushed and applied knowledge in the first progress report | Each connection |
| One statement for each origin in `rowship.confirmed_change` | Each agent start |
| A state offer; a state's header | Each 200 ms; each report of its growth |
| Control messages in JSON, limited to 1 MiB compressed | `wait`, `verify`, migrations and token recovery |

Segment headers and frontiers did not: they have one origin, and one count for each lane.

## Options

| Option | Verdict |
|---|---|
| Forget an incarnation once all offices have it | Rejected on paper: any old backup brings it back, and rows keep its stamp forever |
| Number an office's incarnations, and state a range | Rejected on paper: a restore forks the numbering, and each closed incarnation keeps its own gaps |
| A persistent map that skips identical subtrees | Not enough: logged, applied and each peer's knowledge are built apart, so equal parts are different objects |
| A Patricia trie with a 128-bit digest in each node | Chosen. Decoded copies share their subtrees through a weak interner |
| A hello that is relative to the sender's mark, in one message | Rejected on paper: the two marks trail differently under load, so the digests would often differ |
| Both sides name their changed origins, then state those and a digest of the rest | Chosen. It adds half a round trip, so it starts only at 256 shared origins |

A mark is stored as a base and a difference. Compaction has two size classes. Progress states what is not flushed or not applied,
an offer has a sample of 256 origins, and a repeated state header omits its knowledge. Control messages carry the binary encoding, up to 4 MiB.

## Measured

Two offices on 4 cores of a shared machine, three alternated runs each. A run starts both agents, and then makes 500 edits/s
for 4 s. Most of the CPU time is the compiler's. The changes were not measured one by one.

| Incarnations | Version | Bytes to reconnect | CPU of both agents | WAL at the depot | Delay of one more edit | Peak memory |
|---|---|---|---|---|---|---|
| 0 | Before | 6.6 to 6.8 kB | 4.1 to 5.9 s | 1.0 to 1.2 MB | 31 to 34 ms | 141 to 147 MiB |
| 0 | After | 6.5 to 6.6 kB | 4.9 to 5.8 s | 1.1 MB | 30 to 35 ms | 142 to 145 MiB |
| 20,000 | Before | 1.5 MB | 10.2 to 10.4 s | 3.7 to 4.7 MB | 74 to 107 ms | 197 to 202 MiB |
| 20,000 | After | 6.7 to 6.8 kB | 5.3 to 5.7 s | 1.1 MB | 31 to 37 ms | 151 to 153 MiB |
| 100,000 | Before | 7.5 MB | 11.9 to 12.1 s | 2.4 to 5.5 MB | 1,375 to 1,696 ms | 384 to 408 MiB |
| 100,000 | After | 6.8 kB | 5.2 to 5.9 s | 1.1 MB | 32 to 38 ms | 206 to 210 MiB |

The extra handshake message changed the simulation's schedules. In one, the planted fault `SKIP_BASE_CHECK` left a row without
a head, and the engine threw before a checker ran. That run now counts as no catch, and a later seed must still violate the promise.

## Still growing

A state transfer of 20,000 rows took 1.5 s with 10 incarnations, 6.1 s with 20,000 and 29 s with 100,000 (one run each).

- `StoredChanges.getUnknownCondition` gives the server a `VALUES` row for each origin to parse, twice for each table. That is most of it.
- `RowStore.replaceRows` writes one `WHEN` for each origin into each statement of a merge.
- `StateSender.deleteFinishedStates` decodes each outgoing state's header every second.
- `RecoveryCheck` gets a whole knowledge every second while tokens are suspended, and `LossDetector` every 5 s while an entry waits.

A draft that read the stored change IDs before each merge statement, and gave the sender two arrays instead of a `VALUES` list, took
12 s instead of 29 s at 100,000 incarnations and 3.9 s instead of 6.1 s at 20,000 (`experiments/many_incarnations.patch`). It was not
adopted: it adds a second merge path and changes the sender's plan, which was not timed on a large table.

## What still grows with database starts

Each start of any office's database adds about 17 bytes to the knowledge, which an office stores a few times, one row to
`rowship.confirmed_change` at that office and its ancestors, and up to 200 bytes to each agent's heap. Forty offices that
restart weekly reach 20,000 starts in ten years.

| Operation | Cost |
|---|---|
| Shipping, apply, progress reports, stored marks, a reconnection | No more bytes, and a lookup that grows with the logarithm of the count |
| The first connection of two neighbors, or the first after a restore | The whole knowledge in each direction |
| A state transfer | The whole knowledge up to three times. The sender reads it each second, and it is in each statement of the merge |
| `wait`, `verify`, a migration | The whole knowledge for each office |
| Suspended tokens; a conflict that has waited 20 s for a missing base | The whole knowledge of each office that is asked, every 1 or 5 seconds |

A control message holds 4 MiB, which is about 250,000 starts. `ManyIncarnationsIT` runs two offices with 100,000, where an agent's
peak memory is 210 MiB instead of 145, and a state transfer of 20,000 rows takes 29 s instead of 1.5.

## Why the count is a limit (C12)

The triage proposed to record an origin only once it has a change. That was already so: a version vector has no entry without a counter, and
`ManyIncarnationsIT` now checks that a start without a write adds none. A server that restarts in a loop costs nothing unless applications write in between.

The rest cannot be removed. A restored disk looks like a restart, so each start needs an ID that no other start can have drawn, and so a random one. An old
backup can return with unshipped changes of any origin, so an office must keep each origin's counters to tell them from those that it has applied. Splitting control
messages would move the limit, to the heap and to the time of a snapshot transfer, which is 29 s at 100,000. `doctor` warns at that count.
