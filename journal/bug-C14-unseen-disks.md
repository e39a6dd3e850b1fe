# C14: a merge filled a disk that the agent did not measure

**Found by** the tester of operator tools. The design review had listed the case of another host (K23, part of C12).

**Symptom.** A merge or a first copy filled the WAL or data disk, which stops PostgreSQL.

**Cause.** The agent measured only what it could see. It took a server at 127.0.1.1 for another host, because the client's address
differs. It cannot follow `pg_wal` inside a private data directory, so it measured the data disk instead. On another host it saw
nothing.

**Fix.** A server is local if its address is one of this host's. Where the agent cannot see every directory, it calls
`rowship.read_free_space()`, which runs a fixed `df` command at the server. It takes no argument, and applications cannot call it.
The last 64 MB of a separate WAL disk count as used, because the margin of a merge follows the snapshot's compressed size and can be
smaller than one WAL file.

**Rejected.** Recording the target of `pg_wal` at set-up. It was built first, but goes stale when the WAL moves, and does not help
with another host or a private parent directory.

**Test.** `DiskSpaceIT`. No test uses a second host.

**Cost.** During a merge only, the server starts a shell up to five times a second, and rewrites `pg_stat_tmp/rowship_df`. A
monitor that reports a database's child processes will notice it. An upgraded office needs `rowship upgrade` by a superuser.

**Still open.** A managed server runs no programs, and PostgreSQL has no other way to report free space. The case
`merge_fills_unseen_disk` simulates one by replacing `read_free_space()`.
