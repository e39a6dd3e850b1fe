# Server settings

## Problem

The benchmarks tuned PostgreSQL, and nothing tuned a user's server. These figures are from the profile of commit c697abc on hosts with
4 cores and 16 GiB, for a catch-up of 2 million rows. They were not measured again for this decision.

| `shared_buffers`, `max_wal_size` | Catch-up, s | WAL, GB | Crash recovery minutes later, s |
|---|---|---|---|
| 128MB, 1GB (stock) | 159 | 27 | 1 to 2 |
| 4GB, 8GB | 46 | 8.3 | 46 to 52 |
| 4GB, 8GB, lz4 | 54 | 3.7 | not measured |
| 7GB, 32GB, lz4 | 46 | 1.6 | 90 to 98 |

By itself, on PostgreSQL alone, `max_wal_size = 16GB` took the same work from 93 s to 36 to 48 s. Both settings tuned gave 17 to 24 s.

## Decision

A quarter of the memory up to 8 GB, and a quarter of the free disk up to 16 GB. At 8 GB a checkpoint starts after 4.2 GB, inside a
catch-up that needs about 5 GB, so pages are logged twice and recovery reads more. At 16 GB it should fit; that is reasoning, not a measurement.
`checkpoint_timeout` stays at 5 minutes and the agent may checkpoint, which bounds recovery afterwards. lz4 stays off: it gained no time.

`initdb` writes the stock values into `postgresql.conf`, so "the source is a file" does not mean "chosen". A value counts as chosen if
it differs, is in another file or appears twice. The JVM's memory is the wrong host's for a remote server, so a superuser's probe runs there.

`replay-four-cores.md` measured this rule, raised the share of the disk to two fifths and added `wal_compression = lz4`.
`replay-limits.md` raised the share of the memory to two fifths.
