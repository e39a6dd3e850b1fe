# A first copy as a file

## Problem

A depot gets its first copy over its link. At 1 Mbit/s, each compressed gigabyte takes over two hours.

## Options

| Option | Outcome |
|---|---|
| A self-contained file from any full office, merged without a link | Not built. The depot would then state changes that its parent has never sent. Each history check, the markers and the rules for partial offices assume that a first copy comes with a handshake, so each would need a second case |
| `pg_dump` of the parent | Not built. It copies the parent's identity and log, and has no subscription |
| The file holds only the chunks of a snapshot that the parent stores | Chosen. A hello already states the chunks of unfinished payloads, and the sender skips them. The header still comes over the link, so no file can make an office merge what its parent would not send |

The costs: only the parent can export, it keeps the snapshot on its disk for up to 30 days, and the depot needs its link before it has rows.

## Details

- The export has its own entry, under the negated office ID. Under the child's ID, the clean-up would delete it at once for a rebuild in an idle
  network, since the earlier server's mark covers it.
- The parent uses an export only if the child states all its chunks. So an unused export never makes a transfer over the link older.
- Any migration since the export makes it outdated. The child joins with the later schema, whose constraints the exported rows can violate. Merging
  across a harmless migration would save an export, and was not tried.
- The file is signed, because the receiver cannot tell wrong chunks from right ones by their header.

## Measurements

One run each, with a new office that joined by invitation, and 100 rows updated after the export. All processes shared 4 cores, at a load average
of 250 to 330 on 32 cores, so the times are upper bounds. `verify` found identical copies each time.

| Rows | File | Export | Import | Agent's start until it has rows | Received over the link, after the join |
|---|---|---|---|---|---|
| 10,000 | 0.17 MB | 3.0 s | 3.5 s | 12.5 s | 12 kB |
| 3 million | 51 MB | 19.7 s | 5.9 s | 34.6 s | 31 kB |
| 75,000 of 3 million, by subscription | 1.4 MB | 2.5 s | 1.8 s | 22.9 s | 16 kB |

## Wrong guess

The export was first deleted together with the child's finished entry. If the log had expired, a second snapshot replaced that entry first, and the
export stayed. The test of an expired log found it.
