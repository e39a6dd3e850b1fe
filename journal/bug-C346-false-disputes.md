# C346, T340 and C345: disputes without a rollback

**Problem.** A dispute should need a reused change ID. But a run of `TortureIT` published 81 false conflicts from a dispute whose creator was retired before it answered (C346), and on 40 hosts a hub
with a paused database raised one dispute for each of its depots, each with a scan of all tables (T340). The logs of both runs were gone, so the causes below come from reading the code. Each has a
scenario in `MarkerScenarioTest` that disputed before the fix. Which of them the two runs had met is not known.

An office proves a marker's changes only by a sample of its own last change, in each origin and in each of the two ranges of counters. The marker had one sample for each of 256 segments.

| Cause | Fix |
|---|---|
| A restored neighbor resets its mark to the log's start. The marker read 1,024 acknowledged segments from there, and had no sample at all. C346 had two restored neighbors | The record of what a neighbor has ever acknowledged keeps its positions too |
| A bulk transaction has single and block counters, but its segment had one sample. Of a chunked payload, only the first block was read, and the gap after its last change stayed unproven | One sample for each range. Payloads are read whole, up to 500,000 rows for each marker |
| A crash loses the unflushed segments, and the new ones end at other transactions | A sample for each of the first 4,096 changes that an agent captures. A segment has no transaction boundaries, so it cannot be one for each transaction |
| A depot that passes tokens commits a segment for nearly each edit, so 6 s at 90 edits/s are over 256. That fits T340's 90 to 356 IDs | After 256 segments, sampling goes on for 20 s of edit time, up to 4,096 segments |
| A search returned the samples of the 8 newest segments. It missed the block counters of an earlier transaction, and also in a creator's answer, which would publish a dispute although it was answered | The search is repeated for what its samples do not cover |

A marker now stores the differences between its samples, which take about 5 bytes in place of about 18.

`rowship bench failover --fault pause-database --rate 500` with 7 offices raised no dispute before the fix, on a machine with a load of 200. So T340 was not reproduced with real agents.

| Other option | Obstacle |
|---|---|
| Ask the creator before staging | It stalls the link for a call across a route that is just changing. A creator that can answer then also answers the dispute |
| Ask other offices in place of a retired creator | They can have their copy from the disputing office |
| A fixed limit of 4,096 samples | Each depot that returns with a backlog would send 20 kB to every office, of changes that nobody has |
| Wait for capture before the first marker | After the crash of one backend, the origin stays, and a marker can precede the second capture. But waiting would stop all links behind each uncaptured backlog |

**What still disputes.** The crash of one backend with an unflushed segment in transit, a transaction of over 500,000 rows in transit, and changes that came by a snapshot, each together with a move or a failover.
The creator's answer ends such a dispute without a conflict. So that it is cheap too, staging now probes the keys that the log has for those IDs, and scans no table. A repair by anti-entropy can store
another history's row under a logged ID, with another key, so an office that has had one still scans.

## C345: a bound was compared as a sample

The simulation's seed 303 on thin links staged an acknowledged change. Thin links only shifted the schedule. A hello states unproven IDs as two pseudo-samples, the start and the exclusive end of the range.
After a move, the receiver relayed that origin, compared the end with its own change under that ID, and found a contradiction. The same comparison could have halted an office whose neighbor had an outdated tree.
Both now skip the bounds.

## An answer can still publish a conflict (C400, open)

Seed 111 of `FailoverSimulationTest` failed after an unrelated change read the clock once more in each exchange, which shifts every trace. Office 3 had two changes of office 6 only through a snapshot, in which later
edits had replaced them. So it had no sample when office 6's marker came by another route, and raised a dispute. Office 6 staged its logged copies, got no samples back, and published its replaced edit.

That clock reading was reverted, and the 1,000 default seeds pass again. **This hides the fault from the test and does not fix it.** Commit 3fa12766 reproduces it.
