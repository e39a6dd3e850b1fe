# Review of the engine

A review of `core`, `capture`, `log`, `ship`, `apply`, `store`, `transfer` and the SQL,
with real-process tests, a simulation and a fuzzer (`docs/testing.md`). One fault could lose a change, after
a restore. The others were in liveness, memory and the effect on applications.

## Faults

| Fault | Evidence | Fix |
|---|---|---|
| `pg_dump` takes its snapshot before its locks, and `TRUNCATE` ignores snapshots. A dump could hold a change in its table but in neither outbox nor log, so after a restore it would never ship | `CaptureIT` | No truncation while a dump runs |
| An application could be the deadlock victim | `ApplyIT` got 40P01 in the application | A 1 ms `deadlock_timeout` in the applier, beside its lock timeout |
| One open transaction, in any database, stopped all gap closing. Each upsert leaves a gap, so knowledge grew without bound | `CaptureIT` timed out | `GapProof` |
| Small changes that met large stored rows exhausted the heap. The batch is durable, so a restart would meet it again | 200 deletes against rows of 1 MB: `OutOfMemoryError` | `RowPartitioner`, in the slow path and the state builder |
| A small block could make the decoder allocate far more than its size | 134 MB for 10 million null cells, 63 MB for one inline segment, 33 MB for a mutated size field | Limits per block on cells and on inline size; the size must match the zstd header |
| A segment could misstate its size, by which batches are bounded, or name a change as its own base | `CodecTest` | Refused on receipt |
| A row with too few columns threw an unchecked exception, which restarts the whole agent, for ever | Read; now in `BadInputIT` | It blocks only its lane |
| The log writer could consume the sealer's wake-up without flushing, so a change waited for the next unrelated write | Read; now in `LogWriterTest` | It flushes again before it waits |
| While one row stayed locked, a streamed transaction asked for all table locks on every second retry, stalling all writers for 400 ms each time | Read; now in `LockPolicyTest` | Three early attempts, then one in 32 |
| With `synchronous_standby_names = '*'` the sealer can become a synchronous standby, and it confirms only at markers | Read; the refusal is in `BadInputIT` | The agent refuses the setting |
| With `socketTimeout` in the database URL, pgjdbc 42.7.15 swallows a timeout in the middle of a replication message (`V3PGReplicationStream.receiveNextData`) and loses its position | Driver source; no test | The sealer clears the timeout |
| Recovery without a slot fetched 16 rows at a time, which can be 512 MiB | Read | It uses COPY |

### Deadlocks

PostgreSQL checks once, `deadlock_timeout` after a wait begins, and aborts the checker. A lock timeout alone fails when
the applier closes the cycle just before the application's check. A short `deadlock_timeout` alone fails when the
application closes it. Together they leave a window of about a millisecond, plus scheduling delay, and only for an
application that has already waited a second. `NOWAIT` would close it, but does not exist for inserts.

The setting needs a grant for an agent that is no superuser. Without it no cluster starts, which only a real-process
test shows.

### Gaps

The first proof waited for the oldest transaction of the server. Two facts narrow it. `nextval` locks the sequence until
the top-level transaction ends, so `pg_locks` lists exactly the possible owners. And an idle transaction draws no
counter, so one whose `state_change` is the same in two samples owns nothing above the counter read after the first.
A transaction that has written a replicated row and keeps running statements still holds back every gap.

## Wrong guesses

- `mergeOmittedState` looked unsound. 20,000 random histories and the simulation agree with the definition of heads.
- pgjdbc's status interval sets a socket timeout, which looked like the lost position above in every configuration.
  The driver's input stream retries unless the user asked for a timeout. So status is sent only when a message arrives,
  and the slot trails by one marker; `CaptureIT` checks that it does advance.
- One offline edit against 5,000 was expected to leave one entry. It leaves one open conflict. If the offline edit is
  the later one and the first of the 5,000 arrives alone, that one really loses and stays as `superseded` at that
  office. So superseded entries differ between offices. The test allows exactly that entry.

## Runs

20,000 simulation seeds passed, in 25 s on 32 shared cores. Each of the 10 planted faults is caught.

## Known and not fixed

- After a restored dump, an office orders its unsealed transactions by their last write, not by their commit. A dump from
  a standby, or from a snapshot that another session exported, can miss an outbox row (`outbox-recovery.md`).
- The gaps of an ended incarnation are never closed, so each restart leaves an entry in knowledge.
- A state merge excludes all other apply, so live changes wait for it.
- The blocks of a parcel are validated when they are applied, not when they arrive. A corrupt one is acknowledged and
  relayed, and blocks its lane. Only a faulty authenticated peer can send one.
- A frame can hold many highly compressed segments, so its decoding time is bounded only by their number.
- Resuming a virtual machine from a snapshot with its memory keeps the incarnation, so counters would be reused.
  Neighbors detect that and halt the office (`rollback-detection.md`).
