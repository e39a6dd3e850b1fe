# W9: commit order broke after a restore

**Found by** the tester of known bugs.

## A dump's uncaptured transactions

A reader at the head office saw the second commit without the first.

**Cause.** A dump has no commit timestamps, so the transactions were ordered by their last writes. Both commit orders give the same
dump, so the order cannot be recovered.

**Fix.** If the timestamps of an origin's uncaptured transactions are missing or contradict each other, `SegmentAssembler` joins
them into one segment, which becomes visible at once. Each is still sorted by itself, and a migration still starts a segment.

**Test.** `RestoredEditsIT.shipsRestoredTransactionsOfUnknownOrderTogether`.

**Cost.** Such a backlog is one large transaction. A replica trigger can still see the wrong order within it.

## A grant in the joined segment

**Found by** the tester of the core, as a regression of that fix. After the head office's restore, the new holder saw half of the last
holder's transaction.

**Cause.** The receiver looks for transfers only in a segment's first blocks, and the grant followed an import.

**Fix.** A transfer whose base another office made starts a segment, as it does at a relay (`Change.startsSegment`). Searching all
blocks at the receiver would not serve 0.2.0, and would make earlier edits wait for a later base.

**Test.** `RestoredTokensIT.grantInARestoredDumpWaitsForItsBase`.

**Cost.** Two transactions that overlap such a grant, or a migration, can still be swapped.

## Narrowed: a transaction that was open in a fragmented backup

With over 4,096 counter gaps, the restored office closed them without proof. It got its later commits back first, and the hidden
transaction by anti-entropy.

Closing them is sound after a plain restart. So an office that [recognizes its restore](bug-L8-keys-after-restore.md) now keeps up to
100,000 open until it has caught up. `EarlierIncarnationGapIT.deliversATransactionThatWasOpenInTheBackup` shows both sides of that
limit. The cost is that version vectors carry those ranges until then.

The order can still break above that limit, and after the restore of a disk snapshot. These were considered:

| Option | Obstacle |
|---|---|
| Keep the gaps open until the neighbors have answered | Their number is unbounded, and each hello and segment would carry them |
| Omit the closed gaps from the hello | The log and apply would drop the returning changes as known. It needs version vectors that can shrink |
| Hold the returning changes until the comparison ends | Each such restore would wait for a scan of all tables |
