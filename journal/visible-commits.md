# What a decoded commit proves

## Decoded is not visible

A commit is decoded once its record is flushed. Queries see it when its backend leaves the process array, which can wait for a
synchronous standby or the scheduler. The log writer recorded it as applied in between, so a snapshot transfer claimed a row that it lacked.

| Option | Result |
|---|---|
| Ship at once, and record it as applied later | The applier and the token code would meet own changes that are logged and not applied. Not built |
| Subtract invisible commits when a snapshot is opened | Needs a transaction ID for each counter, and leaves the other readers of the vector wrong. Not built |
| **Hold captured segments until `pg_current_snapshot()` shows their transactions** | Chosen. One query for each log commit with own changes: 1.4% of a depot agent's samples at 1,200 edits/s |

The price: a commit that waits for a standby delays this office's later commits. Received segments pass it.

A new slot's exported snapshot comes from decoding too, so recovery no longer uses it. It polls the outbox with ordinary snapshots
until every transaction from before the slot's start has ended. That also opens the links while a prepared transaction delays the slot.

## A slot that skips

PostgreSQL 18 decodes on without a publication, every version does with an altered one, and a slot can be advanced by hand.
Checking the publication's definition misses a change that was undone, so the agent stores its catalog rows' `xmin`. A poll alone would let
later commits overtake the skipped ones. `pgoutput` repeats its Relation message after any change of a publication, so the check also runs there.

## Changes that only the stamps name

| Option | Result |
|---|---|
| Append them to the log | Their bases are lost, so each update would be a conflict at every neighbor. Not built |
| Add them to the log start at once | A neighbor that has them would send back only their predecessors, as false conflicts. Not built |
| **Add those that the first neighbor's hello lacks** | Chosen |

The first version still logged a false conflict when an edit after the restore had replaced such a change and a neighbor then
returned it. `CaptureProofIT` found that. The replaced change is now a missing base.

## The agent as a standby

Under `synchronous_standby_names = '*'`, any WAL sender with a valid flush position is a candidate, and the driver's stream always reports
one. The agent now sends its own status messages: a position, and at once the invalid one. Before that it commits synchronously,
so the position releases no commit that a real standby lacks.
