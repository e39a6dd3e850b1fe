# Y6: `wait` failed for 12 minutes, and blamed healthy offices

**Found by** the fault test on 40 hosts.

**Cause.** A snapshot's own comparisons are not urgent, so the urgent ones probably came from the head office's restore in that schedule. It compared
all its rows with each of six hubs in turn, on one core. At its timeout, `wait` had just forgotten who had answered, for its next round, and so
listed each office as silent.

**Fix.**

- While `wait` waits, the urgent comparisons of an office start together and share each scan. The sums are still compared, and the rows repaired, pair
  by pair. Comparisons that become ready later wait for the next pass. A neighbor that keeps failing is compared alone.
- Those scans use parallel workers, and ranges of up to 2 million rows. After a repair or a failure, the range is small again.
- `wait` explains before it forgets, prints each comparison's progress, and probes less often the longer it has waited.

| A head office and 6 hubs with 2 million rows, all on the same 4 cores | `wait`, s | The head office's database, core-seconds |
|---|---|---|
| Before: cold, warm | 114, 57 | 87, 45 |
| With the first two changes: cold, warm, warm | 64, 28, 25 | 21, 11, 10 |

The seven scans compete for those cores, which they do not on separate hosts. The versions were not alternated.

With 12 million rows, a head office and one hub on the same 4 cores, `wait` passed after 27 and 22 s, and the head office's database took 41 and 36 core-seconds.
Further hubs add no scan there. The full size, 12 million rows at six hubs, was not run.

**Rejected,** by reading:

- Comparing only the rows under the doubtful IDs. If a lost change was replaced, the difference is a false loser under another ID, so that proves less.
- A thread for each neighbor. Six scans of 12 million rows take 270 core-seconds at the rate above.

**Test.** `SharedComparisonIT`.

**Cost.** When several comparisons are at different positions as `wait` begins, they start again. The scans take more cores from applications meanwhile.
