# T7: a resumed snapshot was followed by a second one

**Found by** the fault test on 40 hosts (K1): a depot that was killed during its transfer made two exchanges in succession, and the
network needed 134 s. That run was not repeated, so this is a possible cause and not a proven one.

**Cause.** The sender resumed its stored snapshot even if its log start had passed it. The rest then needed another snapshot.

**Fix.** It builds a new one if the rest has over 50,000 rows, and more than the receiver has of the stored one.

**Rejected.** Always building a new one: a slow link that is often cut would never finish.

**Test.** `OutdatedSnapshotIT`.

**Cost.** The chunks that had arrived are sent again, and stay at the receiver until an agent start at least 7 days later.

## A small snapshot was built again at each hop (K2)

**Cause.** A hub offers a snapshot below 100,000 rows only after its merge, and deleted its stored copy before the request arrived.

**Fix.** It keeps the copy for 5 s while a neighbor lacks its changes. In one run each on a busy machine, the hub read 96,933 rows of an
unchanged table of 200,000, instead of 393,852; the remaining reader was not identified.

**Test.** `SnapshotSenderTest`.

**Still open.** The neighbors wait for the hub's merge. Relaying small snapshots while they arrive was not tried.
The case `snapshot_behind_hub_merge` blocks that merge with a lock: the depot gets a snapshot of 200,000 rows meanwhile, but not one of 20,000.

## Every snapshot is relayed

**Fix.** The threshold of 100,000 rows is deleted, and so is the condition that the neighbor can exchange its tables. A neighbor that lacks the
changes needs a snapshot in any case, because the hub's merge raises its log start. The simulation already ran without the threshold.

**Test.** `SnapshotRelayIT` replaces the case. The gain on 40 offices was not measured.
