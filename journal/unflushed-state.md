# Reports about unflushed state

## Problem

The log, apply and the constraint checks commit with `synchronous_commit = off`. `acquire_token` returned on a grant that a
crash then lost (`tokens.md`). This independent review looked for every other statement that rests on unflushed state. It
also read the token, migration, constraint, conflict and start-up code, which `speed-review.md` had skipped.

The WAL is one sequence, so a synchronous commit that writes WAL flushes everything that was visible before it. A report
is therefore safe if it follows such a commit at the same office. The faults are the reports that follow none.

## Faults

Each was reproduced before its fix.

| Fault | Evidence | Fix | Test |
|---|---|---|---|
| `wait` returned on applied rows that were not flushed. The runbooks retire an office, change an address and remove a table on that result | After `wait` and a crash, the depot had the old value | Each office flushes after its last check, on the connection that holds the claim | `UnflushedReportsIT`, `ConvergenceTest` |
| A version was confirmed while the parent had it only in its WAL buffers | `confirmed` was true with the hub's flushes blocked | A parent reports only flushed applies. That adds up to 200 ms to a confirmation | `UnflushedReportsIT` |
| `RecoveryScope` assumes that a resumed office has all that it ever received. The crash of one backend keeps the origin, and kept the resumption, but loses relayed entries | A hub relayed a holder's increment to a sibling and lost it. The holder was restored, resumed and incremented again: a value of 1 instead of 2, and a conflict on a protected row | `token_resumption` is unlogged, so crash recovery suspends the office | `UnflushedReportsIT` |
| A backfill that arrived only in a state blocked its constraint | `wait` timed out | See below | `StateBackfillIT` |
| Any state transfer ended a migration's wait for earlier changes, also a child's, which does not replace them | The `CHECK` was added while a violating change was still to be replayed | Only the parent's state ends the wait | `StateBackfillIT` |

Recovery reports now name the agent's session instead of the origin, since an office can lose knowledge under one origin.
That was found by reading, and only `RecoveryScopeTest` covers it.

Keeping a crashed office's own tokens usable, while it reports itself as suspended, would be safe too: its own commits are
flushed. It was not built, because it needs a second kind of resumption for the reports, the hellos and the settled moves.

## Reports that needed no change

| Report | Why a crash right afterwards breaks no documented statement |
|---|---|
| `schema apply`, `table add`, `table remove`, `office move`, `office retire`, `office adopt`, a received migration | Each is a synchronous commit that writes rows. It also flushes the knowledge that a migration records |
| `office vouch` | It lasts until the next start. Vouching for a crashed hub has the third fault above, which `tokens.md` in the docs now states |
| `join --wait`, `verify --repair` | The merge and the repair commit synchronously |
| `resolve_conflict` | It inserts the resolution. If that exists already, it is durable at its origin |
| `verify` | It compares snapshots and promises no durability. Lost rows are in transit again |
| `status` | Its backlog counts acknowledgements, as documented. Two procedures discarded a disk on that, and now use `wait` |
| `LateEditSession`, adoption | A demoted segment is flushed before it is published or acknowledged |
| Retention, outbox truncation, the slot | Marks and the slot follow a flush. Storing the applier's mark flushes the applies before it, and so does `TRUNCATE` |
| `LossDetector`, settled moves | The report is a synchronous commit. A change that a crash loses is still at its source |
| Token watermarks | A crash can set the sequence back, which only makes fewer grants count as new |

## A backfill in a state transfer

| Option | Outcome |
|---|---|
| Delete the replaced rows, migrate and merge in one transaction | Not built. The script would validate foreign keys against half a table, and needs the event triggers that the replica role disables |
| Write the state's values into the violating rows first | Not built. If the state is never merged, rows differ under equal change IDs |
| Merge the state first | Chosen. A constraint changes no shape, so only the rows of `schema_version` need an earlier one |

The state goes first only after the migration has failed on a `CHECK` or `NOT NULL`. For a unique index or a foreign key,
the state could bring evicted rows and orphans that make the migration fail instead. It cannot precede a migration that
changes columns or tables, since those steps have no inverse.

The migration's retries meet the merge's locks. Recording that as a new cause changes the catalog's version, which would
roll back every merge that outlasts a retry. So such a failure only keeps the next merge from starting.

## Assumptions checked

These were read in the sources of PostgreSQL 15.18 and pgjdbc 42.7.15. PostgreSQL 16 to 18 were not read.

| Assumption | Source |
|---|---|
| A commit flushes only with a transaction ID and WAL of its own, or when it drops files. `TRUNCATE` replaces a file | `RecordTransactionCommit`, `ExecuteTruncateGuts` |
| A transactional logical message provides both | `LogLogicalMessage` |
| A local `synchronous_commit` still holds at the commit, and the flush precedes visibility | `CommitTransaction`, `config.sgml` |
| Decoding reads only flushed WAL, so no shipped change of this office can be lost | `WalSndWaitForWal` |
| A stream that restarts at a commit's end skips no later commit, and starts at the slot's position if that is later | `SnapBuildXactNeedsSkip`, `CreateDecodingContext`, `logicalrep_write_commit` |
| A backend crash keeps the start time and empties unlogged tables | `postmaster.c`, `StartupXLOG` |
| A sequence can go back until a commit flushes its record | `nextval_internal`, `func.sgml` |
| `LOCK TABLE` precedes the snapshot of a repeatable read transaction | `lock.sgml` |
| A snapshot's `xmax` is above each completed transaction | `GetSnapshotData` |
| The replica role disables foreign keys, ordinary triggers and event triggers | `TriggerEnabled`, `filter_event_trigger`, `config.sgml` |
| Validation fails with `23502` or `23514`, also for a domain | `tablecmds.c`, `typecmds.c` |
| `pg_sleep` follows the wall clock, and only a superuser can cancel a superuser's backend | `misc.c`, `pg_signal_backend` |
| Write counters are published within 10 s by an idle backend, or 60 s under contention | `pgstat.c` |
| The driver confirms only the LSN that it was given, from any thread, and sends it after the next message | `V3PGReplicationStream` |
| Threads that share a connection take turns for whole statements | `QueryExecutorImpl.execute` |

The driver can split a prepared script of several statements with a `Sync`, after one with a result of unbounded size
(`flushIfDeadlockRisk`). `flushWal` is one statement, so its local setting cannot end early.

## Tests that kill a database

Each use of a database kill, a disk copy or a restore in the integration tests was read.

| Test | Relied on | Now flushed by |
|---|---|---|
| `TokenHandoffIT.restartSuspendsTokensUntilVouched` | A grant | `acquire_token` |
| `TokenFaultIT.survivesUnannouncedOldDisks` | The grants in the copied disk. Without them it passes, but tests less | `acquire_token` |
| `RestoredTokensIT`, `AdjacentRestoresIT`, `DestroyedBaseIT`, `FullDiskIT` | Rows applied before a disk copy. Lost ones are sent again, so only the scenario varies | `wait` |
| `RebuildIT.resumesTransferAfterCutsAndCrashes` | The first part of a state | The synchronous insert of the restarted hub's origin |

The others check the result only after the offices have converged again.

## Connections that open after a crash

The applier opens connections on demand. If a remote server restarted without closing the others, a new one could apply a
batch whose predecessor the crash had lost. So each connection of a session first checks that the claim's backend still
runs (`Database.bindTo`). The origin would not do, since the crash of one backend keeps it. This was found by reading;
`BadInputIT` tests the check, not the reordering.

## Open

- A migration that needs a state's backfill still blocks if it or a later one changes columns or tables.
- If a child's state is accepted first and the parent's holds the earlier changes, the migration waits for its 5 minutes.
