# T7: a resumed snapshot was followed by a second one

**Found by** the fault test on 40 hosts (K1): a depot that was killed during its transfer made two exchanges in succession, and the
network needed 134 s. That run was not repeated, so this is a possible cause and not a proven one.

**Cause.** The sender resumed its stored snapshot even if its log start had passed it. The rest then needed another snapshot.

**Fix.** It builds a new one if the rest has over 50,000 rows, and more than the receiver has of the stored one.

**Rejected.** Always building a new one: a slow link that is often cut would never finish.

**Test.** `OutdatedSnapshotIT`.

**Cost.** The chunks that had arrived are sent again, and stay at the receiver until an agent start at least 7 days later.

**Still open.** A snapshot below 100,000 rows is built again at each hop (K2, the case `small_snapshot_relay`). By reading, a lower
threshold is not enough: a relay ends with the hub's own merge, which for so few rows can precede the next offer. Nothing was built.
