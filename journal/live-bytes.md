# Bytes of a live edit

## Problem

The goal is 40 bytes for each row. A backlog meets it: 31.6 at the socket with TLS, in both directions (2 million rows, one run).
Live edits took 85 on 40 hosts, at 3,000 edits/s from 40 origins.

A model fed the production codec with that traffic: the benchmark's table, a frame every 8 ms, and so 24 rows in 18 segments.

| Part of one row, before compression | Bytes |
|---|---|
| Column values | 91 |
| The rest of the block: stamp, base, shape, type OIDs and lengths | 58 |
| Segment header | 17 |
| Progress reports | 2 |

Compressing each frame gave 86.9, close to the hosts' figure. TLS, framing and acknowledgements add about 60 bytes a frame, or 2.5 a row.
A frame names most origins only twice, and has to repeat the shape, the type OIDs and the common strings once.

## Options

| Option | Bytes a row in the model | Verdict |
|---|---|---|
| Each frame by itself | 86.9 | Before |
| One zstd stream for each direction, level 1, 32 KiB window | 65.4 | Chosen |
| A window of 64 or 128 KiB | 64.8, 64.5 | More memory for little |
| Level 3, or level -1, with 64 KiB | 63.3, 68.7 | Little difference |
| Shorter segment headers | Not tried | The stream already finds their origins |
| Encoding a frame's rows by column, across origins | Not tried | Each relay would encode again, and each receiver split the frame into segments |

## Measured

Real agents, 600 edits/s from four origins, three alternated runs: 112.9, 118.6 and 117.1 bytes a row before, and 71.6, 71.0 and 70.6 after.
One origin at 3,000 edits/s takes 45.7 (one run). Forty real origins were not measured again, and the goal is still missed for live edits.

The stream is not free. In the model's best runs, both ends together took 47 µs a frame instead of 34, which is 0.2% of a core
for each link; the worst took 126 instead of 54, with a cold JVM on a shared machine. Each link holds 330 KiB at each end.
