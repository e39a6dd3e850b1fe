# Review of the speed work

The review read the asynchronous log, the outbox stream, the pipelined state transfer and the batch changes, and tested
what it suspected.

## Faults

| Fault | Fix | Test, which fails without the fix |
|---|---|---|
| A crash of one backend loses the unflushed log and keeps the incarnation. The office stated its knowledge before it had sealed those changes again, so its neighbor sent them back. They were not applied twice | A shipper takes a peer to have all changes of the peer's current origin. Sealing before each first hello was rejected, since a long unsealed backlog would delay the links | `UnflushedLogIT` |
| A deferred replica trigger that raised an error failed the `COMMIT` of an apply transaction, which restarted the agent again and again. It predates the speed work | `SET CONSTRAINTS ALL IMMEDIATE` in the same round trip, so only the lane is blocked | `GuardIT`, `AppliedKnowledgeIT` |

The outbox row's decoder allocated whatever length the server stated, and now checks it. It and a hello with a history
are new fuzz targets.

## Losing relayed entries in a test

A long `wal_writer_delay` is not enough by itself, because the flusher and retention commit synchronously.
`UnflushedLogIT` blocks both on table locks and pauses the WAL writer. Killing that process restarts the server with the
same incarnation. Another commit sometimes flushes the WAL anyway, so a case repeats until the log has really shrunk.
The test of the mark fails when logged knowledge is counted as flushed.

## Wrong guesses

These were settled by reading.

- A state could carry an application's unflushed commit, whose counters a backend crash would reuse. A merge commits only
  after the complete header, which follows the synchronous insert into `outgoing_state`.
- A stored mark could name a position that a crash frees for reuse. Its commit flushes the entries before it.
- The mark that a hello sets has unflushed knowledge. Its positions are the old ones, and only positions release segments.
- A closed gap or a late edit could be lost after it was shipped. Both are flushed before they are published.
- A change of streaming mode could skip or repeat a transaction. The stream restarts at the end of the last commit that
  it returned, and the slot is confirmed only after a flush.

## Open

- `LateEditSession` reports no flushed knowledge, so a retired office's mark stays where it was. That office keeps its
  segments and scans them on each connection.
- `SimulationTest` treats logged knowledge as flushed.
- `PeerSession` has both the frame loop and the handshake.
