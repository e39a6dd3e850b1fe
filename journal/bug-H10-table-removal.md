# H10: around `table remove`, a table was emptied, revived or left stale

**Found by** the testers of the operator's tools and of the documented limits, in four cases.

| How it showed | Cause | Fix |
|---|---|---|
| `office recover` left a removed table with 0 of 10 rows | An office without a first copy skipped the fetch of the final rows. That is right only for a new office, for which the table is local | The recovery is recorded, and such an office fetches the rows. A kept expired partition is reported as stale in the same case |
| An office's unadopted row ended up only in its own table | The drain ignored rows that are set aside | Steps 1 and 3 wait for the adoption of that table's rows |
| A backup from before `table add` revived deleted rows | The removal put staged rows back after the checksum was compared | After a drain they go to `rowship.discarded_value` |
| A restored office kept 10 old rows, because the head office had edited its plain table | Nobody had the final rows | The head office keeps a copy |

**An earlier decision reversed.** [The copy was rejected](table-add-and-remove.md) because it doubles the table and defeats an erasure. It now exists only at the
head office, ends when the table is dropped, and expires with `resolved_conflict_age`, which the erasure runbook sets to 0.

**Rejected, not built.** Logging the staged rows after each removal: `--discard-late-changes` right after `table add` would empty the table of an offline
office. Refusing a removal for any table's staged rows: one pending adoption would block all removals. The probe names the tables instead. An office of
0.4.0 drops that field, so it and the offices behind it still answer for all tables.

**Wrong guess.** That `join` replays the migrations itself, so that the agent could treat each office without rows as recovered. The agent replays them.

**Remainder.** The table is still reported as stale if the copy has expired or is unreachable and each neighbor has changed its table, or if a row exceeds about 3 MB.

**Cost.** The head office writes the table once more while it is read-only, and keeps that space for up to 90 days. Not measured.

**Faults of the first version**, all found by the tester of this fix:

- The copy of a 140 MB table filled a disk with 100 MB free, and stopped the head office. It is now skipped unless it needs at most a tenth of the free space, which costs one more scan.
- `--discard-late-changes` during an unfinished drain counted as drained, so staged rows were only logged. The migration now says that it is forced.
- `uninstall` took a dump without Rowship's rows for an interrupted set-up, and dropped the application's dependent objects. The stamp columns tell the two apart.

## E10 and E11, in the same code

- A role that could insert during replication could not afterwards, because `rowship.draw_key` needs no privilege and `nextval` does. The removal grants `USAGE` to each role
  with `INSERT`. The fix script grants it for `row_id`, for the time before set-up.
- `uninstall --force` failed if a staged row collided, and dropped the values in `adopted_value`. Both now go to `set_aside.rejected_row`.
- `uninstall` refused the database of an interrupted `init`, whose slot retained WAL. It now removes that installation.

**Tests.** `RemovedTableIT`, and `UninstallIT.roleThatOwnsNothingInsertsBeforeAndAfterTheReplication` and `dropsTheSlotOfAnInterruptedSetup`.
