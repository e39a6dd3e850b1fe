# A changed key whose old key is edited (L16)

## Problem

A key is changed from 1 to 99 behind the triggers, and another office then edits key 1. The edit replaces the row's change `c` at all other
offices, so row 99 looks like an insert that they have lost. [No comparison of stored heads can decide it](bug-L16-unsafe-repairs.md).

## Options

The first three were judged by reading.

| Option | Verdict |
|---|---|
| Deliver a row that one office lacks only while a loss is suspected | The loss that anti-entropy exists for, a false claim in a snapshot, raises no suspicion. Each lost insert would wait for an operator |
| Look up `c` in the log | The log expires, and never had the seeded rows |
| Withhold a row if any later change of the table may have replaced it | That holds for nearly every row of a table in use |
| Apply records each known base that is not under its key | Chosen |

The chosen option had been rejected for two reasons. A rollback reuses IDs, but those are listed as unproven and are now exempt. Seeded rows share
one ID, but a withheld row is reported and not lost, and the record is kept for one table and only until a comparison finds no difference.

## Design

An edit whose base is absent fails the fast path anyway, so only the slow path has the test, and it adds no query unless it records something.
The cost was not measured. A record is true even if nothing is damaged: its change has been replaced, so no office needs it as a head.

Two further paths needed a rule:

- If the damaged office inserts the old key again, no base is absent. But `c` becomes a loser at the other offices, so `MovedRows` now matches losers too.
- While the edit is in transit, the old key is not compared and nothing is recorded yet. So the second pass delivers only once its source has
  applied all that either office had during the first. This was found by reading, and has no test.

## Remainder

A snapshot transfer carries heads without bases. A receiver that gets version 2 of a key that it lacks cannot tell its own damage from an insert
and an update that it has missed. Release 0.3.0 recorded nothing. In both cases the two histories leave the same state, so the row is delivered:
a surplus row can be deleted, whereas the only copy of a saved row is lost with its disk. A hash of the key in each stamp would decide it for new
rows, at the price of rewriting every table.

`verify --repair` has one set of snapshots, so it misses an edit that is in transit when they are taken. Anti-entropy's rule could close that too.

**Test.** `RepairSafetyIT.leavesChangedKeyToOperatorAfterEditOfOldKey`.

## Closing the remainder

| Path | Change | Test |
|---|---|---|
| A snapshot transfer | The receiver records all that it had and the snapshot covers, for any table. It delivers no such row until one of its comparisons finds no difference | `MovedRowIT.keepsRowLocalAfterEditArrivesInSnapshot` |
| A transaction that is applied by a table exchange, found by reading | It has bases, and now records the absent ones as the slow path does | `BulkTransactionIT` |
| `verify --repair` beside an edit in transit | If its first scan finds a row that only some offices have, it takes new snapshots that have all changes of the first. It delivers only what both scans have found | `MovedRowIT.keepsRowLocalIfEditIsInTransitAsRepairStarts` |

This reverses the verdict on snapshots above. The two histories still leave the same state, but there is a third answer besides delivering and
deleting: the row stays, `status` warns, and an operator names the source. The price is that a row that a neighbor has really lost waits for the operator
too, if its holder has merged a snapshot and has no other neighbor that agrees with it. IDs that a restore has put in doubt are exempt, so those repairs stay automatic.

Recording only the tables in which the snapshot has a later version of a row was rejected: nearly every table in use has one, and each comparison
would carry one version vector for each table.

## What no design removes

- Release 0.3.0 recorded no absent base, and its log expires. Marking everything at the upgrade would stop the automatic repair of the rows that
  earlier releases have lost, which the upgrade relies on.
- If the row's own ID is unproven or hidden by a restore, another office is expected to lack it. Withholding it would leave each restore to an operator, to guard
  against a superuser's change of that very row at the same time.

## Reused IDs after a dispute

`MarkerIT` failed in 2 of 3 runs on a loaded machine, with copies that differed for good. A merged snapshot had recorded a reused ID as a possibly absent base. The exemption for unproven IDs lasted only as long as
the dispute's request, so if the dispute ended before a comparison, neither history's row was ever delivered. With the periodic comparison turned off, the test failed in its one run, and it now runs that way.

- An office now keeps the IDs of each published dispute, and they stay exempt. Passing them in the follow-up request as doubtful claims was rejected by reading: snapshots would then keep replaced ancestors as losers.
- A repair did not report a delivered ID to the other neighbors if another repaired key had the same ID. It now compares by key.
- By reading, the follow-up comparison could skip a row whose published loser was in transit. It now waits for the publication.
