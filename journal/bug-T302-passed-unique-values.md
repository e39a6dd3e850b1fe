# T302: backlogs that pass unique values between offices were slow

**Found by** the tester of the core. Four offices in turn released a unique value and took it for a new row, while a fifth was offline.
No edits were concurrent, and no row was wrong or lost.

| Rows, with two changes each | Catch-up, one run each at a load average of 50 to 86 on 32 cores |
|---|---|
| 372,712 | 58% after 121 s |
| 479,712 | 84% after 121 s |
| 411,768 | 111 s |
| 421,096, with a non-unique index | 20 s |

**Cause**, by reading. A joined segment has one dependency vector and many inserts of one value, whose releases are in other channels. So it collides
with itself, apply bisects it, and the channels wait for each other. `CatchUpCosts` assumes 20 µs for a change instead of about 270, so no snapshot
replaces the replay.

**Fix.** After a collision, the scheduler takes the channels' segments [in causal order](interleaved-backlogs.md), and puts those that need each other
in one transaction. That entry has the measurements, and what still limits a backlog of millions of changes.

**Tests.** `CausalBatcherTest` counts the waits of 4 and 40 channels. `InterleavedBacklogIT` checks the rows.

**Probably the same cause.** In two recorded histories with restores of the head office and about 12,000 transactions, convergence took about 100 and 123 s.
In another, writers waited 5 to 13 s without a local fault, apparently for a batch that was being split. Neither was isolated.
