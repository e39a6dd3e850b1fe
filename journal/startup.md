# An agent's start and its resident memory

On 40 hosts, a killed hub took 2.8 s to open its first link, and a depot peaked at 268 to 293 MiB against a limit of 244.

All figures below are from a chain of three offices, with JDK 17 and `-XX:ActiveProcessorCount=4`. The servers, agents and
load generators shared three cores of a busy machine, whose speed varied by a factor of 4 within minutes. Only adjacent
runs are comparable, and the changes in code were not timed one by one.

## Start

Seconds from the launcher's start until the hub's first link is up, in alternating runs:

| Variant | 3,000 edits/s | Idle |
|---|---|---|
| Before | 4.72, 4.68 | 3.38, over 3.5 |
| The archive and the changes in code | 3.54, 2.96 | 1.93, 1.88 (without the library thread and inline concatenation) |
| The same with less inlining | 2.77, 2.55 | |

With all changes, three idle pairs took over 3.5, 2.76 and 3.42 s before, and 2.45, 1.44 and 1.95 s after. Under load, live
delay was back below 250 ms after 3.8 to 4.5 s, on cores that all three offices shared. The goal is not yet confirmed on
separate hosts.

| Cost | Change |
|---|---|
| The archive came from loading packages by prefix. It lacked TLS, SCRAM, picocli and all lambdas: over 2,000 classes | A static archive from a recorded class list. About 200 classes remain, mostly generated. It takes 4 s to create |
| Picocli inspected 18 subcommands: 166 ms of CPU | `run` registers only itself |
| The logger, the JDBC driver, Netty, Jackson, zstd and the first TLS handshake were initialized in sequence | Two threads do that beside the database's start. The handshake runs in memory, and takes up to 550 ms |
| One connection for the settings check and four for maintenance preceded the links, 20 to 30 ms each | The check uses the claim's connection. Maintenance starts after the links |
| A child redialed every 500 to 750 ms, so the second link came up to 370 ms after the first | A refused attempt is repeated after 100 ms, for a minute. The links come within 140 ms |
| Each string concatenation generated classes | `-XDstringConcat=inline` |
| The compilers used 60% of the CPU of the first two seconds | Less inlining |

The claim, reading the log, the sealer's start and the marker of a new incarnation still precede the links.

## Memory

Peak MiB at a depot that sends and receives 270,000 to 300,000 rows, a tenth of them in conflict. One run each.

| Variant | Peak | Heap | Young and full collections, ms |
|---|---|---|---|
| Before | 227 | 100 | 1,480 and 309 |
| The new archive, not relocated (with native memory tracking) | 215 | 93 | 1,198 and 210 |
| Less inlining (with tracking): the compiler's arenas peak at 12 MiB instead of 27, and the CPU time is no higher | 206 | 97 | 1,102 and 287 |
| No Bouncy Castle, together with less allocation in apply | 181 | 77 | 904 and 233 |
| `-Xms104m -XX:MinHeapFreeRatio=25` (`full-scale.md` has the later options) (on a faster machine) | 201 | 94 | 539 and 0 |

- The certificate renewer read one constant of `CertificateAuthority`. Verifying that class loaded Bouncy Castle, and the JVM
  then verified and retained the manifests of its signed jars, about 8,000 entries, 5 s after each start.
- The last row costs memory in a small catch-up and should save it in a large one. By default the old generation grows to
  live data / 0.6, which gave the 130 MiB of heap on 40 hosts. It now stays at 56 MiB up to 42 MiB of live data, and then
  grows to live data / 0.75.
- Outside the heap, about 107 MiB remain: the archive 44, `malloc` and stacks 29, the JVM's library 14 and compiled code 11.
  Without relocation the archive's pages are shared and reclaimable, but class metadata has a fixed address.
- A first copy of 1.2 million rows peaked at 176 MiB at the depot and 186 MiB at the hub.
- Three rows of 32 MiB in a row arrive intact, but the depot peaks at 271 MiB, above its limit.

## Not adopted

- Higher thresholds for the optimizing compiler: 3.11 and 3.12 s, within the noise.
- C1 alone saves 23 MiB and 40% of the start's CPU, but would slow every catch-up.
- Trimming the native heap frees 6 MiB after the peak, and early builds of JDK 17 lack the option.
- Training the archive on first use needs a database, so the class list is recorded in advance.
