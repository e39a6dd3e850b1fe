# L16: repairs spread damage or reverted edits, and a snapshot omitted commits

**Found by** the testers of the operator's tools, of snapshots and of leads.

## A changed key

**Symptom.** A superuser changed a row's key behind the triggers at one office. `verify --repair` or anti-entropy inserted the row
under its new key at all offices.

**Cause.** By that key alone, the row is a saved change that the others lack.

**Fix.** `MovedRows` looks at the whole table first. An office that has a change under a key that the others lack, and lacks a key
under which they have that change, has a moved row. Anti-entropy delivers neither key, and `verify --repair` requires `--source`
for both. Restoring only the old key would destroy the evidence, and the next run would deliver the new one.

**Rejected.** Refusing each change ID that the receiver has under another key: all seeded rows share one ID, so no lost seeded row
would be delivered again. Comparing the values too: that misses a statement that changes the key and a value.

**Cost.** `verify --repair` without `--source` scans each table twice. Anti-entropy delivers a lost insert in a second pass over its
table. If two neighbors have each lost another seeded row, that looks like a changed key, and it only warns.

**Limit.** Once the old key is edited or deleted elsewhere, no stored head distinguishes the moved row from a lost insert. Release 0.4.0 built
the first option below; see [absent bases](absent-bases.md).

No comparison can decide it, because no stamp names its key. Let office A have row 99 with change `c`, let B know `c` and lack it, and let both have
the same edit of row 1. Either A moved row 1 to 99 before that edit, or `c` inserted row 99 and B lost it. The stored heads are the same, since the edit has
overwritten `c` at B and keeps no base. Delivering spreads the first damage, and not delivering leaves a saved row at one office. Evidence must be
recorded earlier. These options were judged by reading, and not built:

| Option | Why not |
|---|---|
| Apply records each known base for which it finds no row, and a row with that ID is not delivered | A memory rollback reuses IDs and leaves the same record, so a saved edit would be withheld. All seeded rows share one ID, and a snapshot has no bases |
| A replica trigger marks a row whose key changes | It misses disabled triggers and a damaged disk, and a trigger on the key's columns keeps migrations from retyping them |
| A hash of the key in each stamp | It rewrites every table, and rows from earlier releases have none |
| Deliver only what a majority has | The last copy of a saved row is never delivered, and two offices have no majority |

## Swapped keys

**Symptom.** Two rows' keys were swapped behind the triggers, and a repair made both rows heads of both keys at all offices.

**Cause.** `MovedRows` examined only keys for which one copy had nothing.

**Fix.** It examines each saved row that the other copy lacks under its key. Seeded rows share one ID, so one that a change may have
replaced is no evidence; otherwise two lost updates in opposite directions would look like a swap. Two swapped seeded rows differ
only in their values, which anti-entropy never delivers.

**Regression.** The first version knew seeded rows by counter 0, which only `table add` gives. The tester of fixes showed that lost
updates of the rows from `init`, which have counter 1, were no longer delivered. Each office draws that counter at set-up, so no edit has it. An
office's first adopted row can have it, and `RepairSafetyIT.leavesSwapOfAdoptedAndSeededRowToOperator` showed that anti-entropy spread
its swap with a seeded row. Neither kind of row replaces another, so only a change with a higher counter now excuses a missing one.
`SnapshotSamples` also assumed counter 0. No wrong result was found there; both now use `ChangeId.mayBeSeed`.

**Tests.** `RepairSafetyIT.leavesSwappedKeysToOperator` and `deliversUpdatesOfSeededRowsThatTwoNeighborsHaveLost`.

**Cost.** Anti-entropy delivers a lost update in the second pass too.

## `pg_repack`

**Symptom.** `verify --repair --source` reverted saved edits, and a first copy lacked commits that its version vector claimed.

**Cause.** `pg_repack` is not MVCC-safe, and both took their MVCC snapshot before they locked the table. Only anti-entropy checked
for a rewrite.

**Fix.** The snapshot's builder locks all tables first. Every comparison checks for a rewrite after each request. `verify` could
lock first too, but schema comparisons share its first request and must not wait for table locks.

**Cost.** `verify` omits an office at which `VACUUM FULL` or `CLUSTER` rewrote a table between its start and that table's scan.

## Release 0.1.0

**Symptom.** While one office ran 0.1.0, `verify --repair` deleted the last copy of a row that the majority had lost.

**Cause.** That release cannot merge heads, so the repair replaced them.

**Fix.** Such a row stays unrepaired without `--source`.

**Tests.** `RepairSafetyIT`.
