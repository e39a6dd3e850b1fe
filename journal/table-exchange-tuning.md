# Tuning and hardening the table exchange

The [table exchange](table-exchange.md) missed its 60 s, and a [fault run](fault-testing.md) on 40 hosts needed 465 s to converge. This entry has
what the logs and profiles showed, what changed, and what still bounds each missed goal.

## Convergence under faults

| Cause, from the agents' logs and the code | Change | Rejected |
|---|---|---|
| Each live row that the sender did not know was merged again, even if the snapshot lacked its key: 36 to 82 s beside a backlog | One join lists the rows to copy and the contested ones | |
| A backlog that is replayed during an exchange is applied, queued and merged | `BacklogGate` delays backlogs, but not live channels, from the end of the load | Pausing all channels |
| A migration was noticed only under the final lock, a minute later. Two of them forced an in-place merge | A migration waits for a finishing merge. During the load, a watchdog restarts the exchange at once, and that is not counted as a failure | Keeping the shadows of unaltered tables: a migration also converts conflict entries |
| A hub's children started after its merge | Any snapshot of 100,000 rows is relayed to the neighbors that lack most of it. The cost model no longer counts hops | |
| A cut dropped the shadows | They are kept for 2 minutes | |
| After one unique collision, an in-place merge wrote every table twice | Only tables with a unique index pass the bisection | |
| An in-place first copy maintained three indexes on one backend: 215 s | Its own transaction fills and indexes shadows of the unobserved tables: 124 and 109 s | A parallel exchange beside an in-place part. A superuser's MVCC snapshot would see one without the other |

With all but the last, the same schedule needed 184 s. They were not measured apart. **The 2 minutes are still missed.** The head office
merged a snapshot 52 s after the last edit, and that small snapshot then crossed the tree at 8 to 10 s a hop. Each sender scans all of its
15 million rows for each child that cannot share a snapshot, one child at a time. Depots that also lacked a backlog then needed an exchange of 40 to 80 s.
Such scans now use twice as many connections, which was not measured. Relaying small snapshots too is the next step.

## Wrong answers and failures

- **False losers.** That run logged 221 deletes as losers of their own successors. The key merge took every version in the shadow that the
  snapshot covered for a head of the sender, but the mirror also puts replayed tombstones there. Only the highest one now counts.
- **A superuser read an empty table and then a full one**, if a first copy lacked the connections for barriers. It now takes its locks first
  and then waits for older MVCC snapshots.
- **`COPY FROM` failed under the first copy's policies.** An exchange drops them in its own transaction. After an in-place copy, older
  MVCC snapshots must still be refused, so a statistics object replaces the policies: the planner evaluates its expression for each query.
  It goes when `VACUUM` finds the copy's commit visible to all, which covers standbys. `COPY table TO` is not planned, so in such
  an old transaction it returns the empty table.
- **A full disk.** Estimates miss WAL that a slot retains, so a watchdog aborts an exchange at a sixth of the initial free space, or 1 GiB. With 3.7 GB free
  it did so without a client error. The first guess was that the same suffices in place. It stopped at 268 MB, and the free space still fell to 50 MB, probably by the
  vacuum of the rolled-back rows. An in-place merge now waits for 300 bytes a row. The repeated run waited, and exchanged once space was freed.
- Two concurrent index builds could choose the same default name, which looked like a unique collision.
- The values of one key's losers are streamed at both ends. Their stamps are still in memory together.

## Speed

Two virtual machines with 4 cores and 16 GiB, PostgreSQL 15, 12 million rows of the `narrow` workload, 100 Mbit/s and 20 ms. A script restored the
depot's old disk, loaded its table into `shared_buffers`, preallocated 3 GB of WAL and started `pgbench` and the agent. The time runs from the
link's start until the depot is less than a second behind. The remote edits were made at the sender. Row hashes and conflict counts were equal after each run.

| Seconds | Runs | Longest local statement |
|---|---|---|
| 3,000 remote and 75 local edits/s | 75.0 / 78.6 / 65.5. Another pair of hosts: 83 | 0.18 |
| Release 0.1.0, alternately on the same hosts | 357 / 379 / 373 | 165 / 315 / 309 |
| Only 75 local edits/s | 67.3 / 66.0 / 69.9 | 0.21 |
| Only 3,000 local edits/s, each a conflict | 111.5 / 76.6 / 107.5 | 0.29 |
| The first case at 10 Mbit/s | 365: 308 receiving, 25 to the exchange, 31 to replay | 0.18 |
| 1% changed | 75. In place, with a cold cache and an unlimited link: 16.5 | 0.31. In place: 1.0 |
| The same beside four looping queries of 2 s | 103, with four attempts | 2.1 |
| The depot's 2 million inserts reach the head office, during the snapshot and without one | 36 / 46 / 54 against 43 / 41 / 41. The snapshots had 12, 16 and 20 million rows | 0.26 |
| First copy | 44 / 43 / 41 | |
| The largest lag of a third office's live changes, with 4 million rows on one host | 0.19 / 0.16 / 0.20 | |
| One transaction of 1.8 of 2 million rows, by `bench native` on one host | 14.6 / 11.8 / 16.8 against 40 / 45 / 41. PostgreSQL 18: 9.5 against 35 | |

The table had 2,017 MiB afterwards, and 3,998 with release 0.1.0. The earlier 62 / 75 s were from other hosts and had no remote edits, so they
show no gain or loss. In `bench native`, Rowship can capture before the link heals, and native replication decodes only afterwards.

| Change | Gain by itself |
|---|---|
| zstd blocks of 8 kB, each with its own Huffman table | 31.0 to 26.6 bytes a row, and 71.5 to 62.2 for wider rows, for 0.1 µs. Level 3 gains 1%; blocks of 2 kB lose on wide rows |
| Index builds with 16 MB and three forced workers | 10.4 to 7.6 s on an idle server. Under load only 17 to 16 s |
| One join for the copy and the contested keys | The second scan's 3 to 6 s |
| `VACUUM` and `CHECKPOINT` 10 s later, and compact keys in the sender's join | Not measured |

Wrong guesses: `work_mem` from 4 to 128 MB leaves the join at 5.1 to 6.0 s on an idle server, and a left join costs no more than an anti-join.
On one pair of hosts, the smaller blocks and sorts together changed nothing (81 and 88 s before, 83 after), because the link is not the limit there.

### What bounds the missed goals

| Phase | Seconds | Limit |
|---|---|---|
| Receiving | 40 to 49; the link alone needs 31 | CPU at both ends. The sender used 3.6 cores: 1.2 for `COPY TO`, 0.6 for encoding, and most of the rest for the edits and the log. The depot was 85 to 90% busy, with 1.0 core for `COPY` |
| Join | 6 to 9 | All cores, and 950 MB of batch files |
| Indexes | 12 to 16 | All cores, and then the widest index's serial merge |
| Key merge and lock | 1.5 | |
| Replay of the changes made meanwhile | 6 | 19 s of backend time for 200,000 updates |

The depot spends about 280 core-seconds on the slower hosts, so four cores need 70 s in any order. A fifth of its CPU time during the load was the kernel's first
touch of new pages, which is slow in these virtual machines, and PostgreSQL 15 pays it under the relation extension lock. The same bounds the
copy of unchanged rows (40 s with 1% changed). Overlapping the join with the transfer was **not built**: the cores are not idle then, and it would
hold an MVCC snapshot for as long as the link takes. It would gain up to 10 s on a slow link. There the exchange follows the last byte within
30 s, but the changes made during the transfer are sent only afterwards.

A conflict costs about 130 µs of backend time in the key merge, 50 of them for its entry, and no other statement has over a tenth. The in-place first copy
is bound by its one backend: 40 s of `COPY`, 14 of index builds, and 20 for the 600,000 rows that fire a trigger.

## Other servers and tools

The exchange's schema tests and most fault tests passed on PostgreSQL 17, and the isolation, tablespace and migration tests on 16. One manual run took a full backup
on 17, exchanged, combined an incremental backup and ran `pg_upgrade` to 18. `amcheck` and `verify` found nothing.
