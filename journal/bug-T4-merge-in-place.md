# T4: writers wait for a merge in place

**Found by** the design review (K3). The tester of known issues measured waits of 21 and 25 s with 600,000 rows and a replica trigger.

**Cause.** A replica trigger, publication or logical slot must see each row, so the snapshot is written to the live tables in one
transaction. A row that it has written stays locked until the commit.

**Not fixed.** No code was written in this attempt; [state transfer](state-transfer.md) has the six earlier designs. A bound on the
wait needs one of these:

| Design | What it breaks |
|---|---|
| Commit in parts | A snapshot has no transaction boundaries, so readers would see parts of the origins' transactions |
| Roll back for a waiting writer | Steady writers would prevent the merge for good |
| Exchange, and report the differences afterwards | The trigger's local writes would not be atomic with the rows. A slot gets only real writes of the table |
| Refuse the writer | Each application can already choose that, with `lock_timeout` |

**Test.** The case `writer_during_merge` is expected to fail.

The goal of 1 s (Y10) is still out of reach for those reasons, and no code was written for it. One way into a long merge in place is gone:
[replayed changes](bug-Y4-snapshot-causes.md) no longer starve an exchange until it gives up.
