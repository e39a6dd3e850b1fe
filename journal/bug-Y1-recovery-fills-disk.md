# Y1: crash recovery filled the disk after a repeated exchange

**Found by** the fault test on 40 hosts. A depot dropped a shadow of 1.3 GB, built a second one, and crashed. Its server did not start again.

**Cause.** Recovery replays the WAL from the last checkpoint, so it creates each file again that was dropped since then, beside all later files.
The merge had counted that space as free. The same holds for the files that a finished exchange, a migration or a rolled-back first copy has dropped.

**Fix.** A checkpoint precedes each exchange and each large merge in place, and each repetition that has written shadows. Another follows the drop
of an exchange's files, because replay and the WAL use that space next. Both are skipped if each file system has three times the merge's need
and the whole `max_wal_size` free.

**Rejected,** by reading:

- Remembering the dropped bytes. That misses an earlier agent's drops, and a migration's.
- Requiring all of `max_wal_size` for an exchange. The watchdog already measures the WAL as it grows, and the fallback in place writes more WAL.
- A checkpoint in `ShadowCleaner`. The agent's start and its periodic tasks would wait for it.

**Test.** `ExchangeRecoveryIT` has a tablespace with space for 1.5 shadows. Without the fix, its server ends with `No space left on device`.

**Cost.** On a small disk, a merge starts one checkpoint later, while its chunks keep arriving. That was not measured on a real disk. An office whose
superuser has not run `rowship upgrade` cannot request checkpoints, but makes no exchanges either.
