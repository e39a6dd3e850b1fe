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

## Release 0.4.0

**A disk snapshot.** The limit of 100,000 gaps now holds for each earlier incarnation, so nothing must recognize a restore. That deleted five functions, two sequences
and a periodic job. After a plain restart, such a backlog's gaps now stay in the version vectors until the office has caught up; that was not timed.
`EarlierIncarnationGapIT.keepsGapOfOpenTransactionWithoutSignOfRestore` shows it.

**An undetected clock step.** The row said that only overlapping transactions can swap. That was too kind: A writes at 80 and commits at 100, the clock steps
back to 90, and B reads A's row, writes at 91 and commits at 92. Nothing proves the step, and B was shipped first. But the order of last writes needs no clock, and B's
follows A's. So each shortest run of transactions on which the two orders disagree is now one unit. Small units share a segment as transactions do.
A reader therefore never sees a transaction without one that had committed before its last write, unless a migration or a grant must divide the unit.
`OutboxRecoveryIT.shipsTransactionsTogetherIfTimestampsContradictWriteOrder` shows it. Joining the whole backlog was rejected: a slot is typically lost under
millions of changes, and one such transaction makes writers at every office wait.

## What no design removes

**The order without a slot.** A commit's position is only in the WAL, which a lost slot or a dump no longer has. No trigger can record it, because user code runs
before the commit ([the options](outbox-recovery.md)). "A, then B" and "B, a clock step, then A" leave the same database, and so do both orders in a dump. Joining hides
that from readers wherever the database shows any doubt. What remains:

- Both orders agree, and a step hides that the later writer committed first. Then each had made its last write before either committed, so neither write depends on the other.
- A replica trigger gets a unit's transactions one after the other, and a migration or a grant must start a segment. Some order has to be chosen there.

**Over 100,000 gaps.** The backup does not show which unused counter belongs to a transaction that committed later: it looks like the skipped counter of an upsert.
Only a neighbor knows, and any neighbor may be the one. Until all have answered, the office can do one of three things:

| Choice | Result |
|---|---|
| State each gap | The version vectors of all offices grow without bound. Release 0.1.0 did, and ran out of memory at every start |
| Ship nothing | One offline neighbor stops the office's edits, also after a plain restart, which looks the same |
| Claim the gaps | The open transaction's rows come by another path than the log |

The agent does the first up to a bound, and then the third. A snapshot in place of anti-entropy would restore the order at this office alone. Its other neighbors have
taken over the claim, and a version vector cannot shrink without giving up "applied once". Nothing is lost, and `wait` fails until the rows have returned.
