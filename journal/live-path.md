# The live path: flushing, pacing and the window

All runs are on 40 hosts of 4 cores with 12 million rows and 3,000 edits/s, as in `docs/performance.md`. Delays are from
depot to depot and include 40 ms of network. Each row is one run on hosts whose speed varies from minute to minute, and
other changes landed between the runs, so only large differences mean anything.

## Problem

Live traffic alone took 1 core at a depot and 2 at a hub, mostly in wake-ups and packets. Its p99 during a catch-up was
600 ms. Timers in each stage showed four causes:

| Cause | Evidence |
|---|---|
| Each of six stages paused by itself, for twice its last transaction | 8 ms for each stage at the median |
| Five apply backends on four cores made every wake-up wait | A link's round trip rose from 21 to 50 ms |
| A log commit waited for the backlog's WAL. The disks allow 240 MB/s | Commits of 100 ms, at the median, during a checkpoint |
| The agent's collections | 15 to 25 ms several times a second, and 100 ms every 6 s (`replay-cpu.md`, `startup.md`) |

## Changes

| Change | Undisturbed p50 / p99 | p50 / p99 during a catch-up | Other effect |
|---|---|---|---|
| Before | 65 / 99 | 293 / 686 | |
| Commit when the parent's rows arrive; small acknowledgements share a packet | 59 / 74 | 240 / 614 | A hub's live load was 1.1 cores |
| Three backlog connections instead of five | 68 / 83 | 146 / 343 | The median office took 37 s against 35, after a checkpoint |
| Cheaper decoding, on fresh tables with a checkpoint running | 68 / 148 | 197 / 609 | This run showed the 100 ms commits |
| Relay before the flush; four connections | 63 / 80 | 145 / 353 | Commits take 0.4 to 3 ms |
| Three connections; the window uses the average handling time | 63 / 82 | 115 / 361 | One very slow hub was on the probe's path |

At 10 Mbit/s:

| Change | Catch-up | p50 / p99 during |
|---|---|---|
| After the changes above | 86 s | 229 / 345 |
| Live frames are compressed, to 85 bytes an edit with TLS; a turn sends at most a window of row images | 71 s | 175 / 328 |
| The round trip probe ignores live frames in flight | 68 s | 179 / 315 |
| The cap sends slices of 5 ms instead of 20, and the window's queue is 12 ms instead of 15 | 67 s | 180 / 264 |

## Relaying before the flush

`lanes.md` rejected relaying from memory, because a killed agent would come back behind its children. An asynchronous
commit keeps the entry through a kill, and the WAL's order keeps it ahead of the rows, marks and outbox truncation that
depend on it. Only a crash of the database loses it, which is the restore path that already exists.

Three things must still wait for the disk. The replication slot must, or the entry could not be sealed again. A closed
gap must, since nothing could repeat it and a neighbor that had it would halt this office as rolled back. And the mark must.

The first idea for the mark was to let it trail by a few seconds. That fails in the common case: a depot loses power and
stays off for hours, retention deletes the last 200 ms that it had acknowledged, and it needs a state transfer. Durable
acknowledgements of frames fail in the other direction, for entries that the lost peer had itself sent. So each side
reports its flushed knowledge, and a mark advances only when that covers it.

## Pacing

A pause in proportion to the last transaction's time followed the disk and the scheduler, not the CPU, and repeated each
delay. On a fast host it allowed 400 commits a second, and so many small segments that each relay merged and encoded
them again for each child: 16% of a hub's agent at 30,000 edits/s. Now a token bucket allows 125 a second, and live
lanes are forwarded unchanged. The first run at 30,000 edits/s never converged below one slow hub; after this change
the p99 was 137 ms.

## A backlog could starve

To measure the round trip, the window stopped backlogs until less than 16 KiB were in flight. Live changes counted, so
with 16 KiB of them always in flight, no backlog was ever sent again. That is 3,000 edits/s on a round trip of 70 ms. It was
found by reading, and probably explains the failed run above. `SendWindowTest` now has the case.

## What did not help the catch-up

Half of the hosts got each setting, in the same run. The figures are mean seconds until an office had caught up.

| Setting | With | Without |
|---|---|---|
| Huge pages for `shared_buffers` | 36 | 39; the same hosts differed by 1 s the other way without the setting |
| `wal_compression = lz4` | 33 | 32 |
| PostgreSQL 18 instead of 15 | 33 | 33 |
