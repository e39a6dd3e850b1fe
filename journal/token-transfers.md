# What a token transfer waits for, and what it may outrank

A release or grant is a change that repeats a row without editing it. Three faults came from treating it as an edit.
Options marked "rejected" were reasoned through, not built.

## A grant split the last holder's transaction

With the holder's channel blocked at the requester, the grant showed a truck with 80 kg booked and no booking.

**Kept: the receiver delays a transfer until it has applied the transfer's base** (`TransferGate`). The base is already in each
change, so this also works for senders of format 1. It costs one more parse of each segment, only in networks with a protected table.

- Rejected: the segment's dependency vector. It names all that the head office had applied, so each grant would wait for every backlog.
- Rejected: a direct transfer from holder to requester. Behind a cut hub, it races with the revocation of a retired holder and
  gives two writers.
- Rejected: delaying every edit of a protected row until its base is applied. One blocked channel would spread to all offices that use tokens.
- First guess: only grants need to wait. A release by a holder that never wrote carries the previous holder's row too.
- That makes a cycle possible, because a relay joins segments: [grant 1, grant 2] waits for a release that waits for grant 1.
  A relay now starts a segment at each such transfer, so each wait points to an older segment. For a relay of format 1 the gate
  detects the cycle and lets the release go first.
- A base can be destroyed with all disks that had it. After 10 to 20 s the office asks all others, and stops waiting if none has it.

## A waiting grant delayed unrelated ones

Each office that lacked the holder's backlog stopped the head office's whole channel at the grant. In a catch-up, that is the time between
the head office and the slowest office.

**Kept: after one second, the office defers the waiting transfers and continues the channel** (`DeferredTransfers`, `PartialEntries`).
A transfer changes no value, so edits keep their commit order. The applied version vector has a gap meanwhile, and the mark stays before it.

- The second later became 100 ms; see [Y7](bug-Y7-tokens-behind-backlogs.md).
- Later transfers of the same row are deferred too, so a new holder still has each earlier holder's transaction.
  Wrong at first: "later" meant the order of deferral. After a rollback the channel repeats earlier segments, so an older grant queued behind
  a newer one that depended on it, and a fault run never converged. The order is now the token epoch, which falls along each wait. The token
  simulation has no rollbacks and missed that; `TokenGateTest` runs the real scheduler, and failed at its second seed.
  With restarts added, it found that gaps in the applied changes made the gate see a relay's cycle where there was none.
- A key's first token is never deferred, or the next holder of the table token would create another. Nor is a revocation, which cannot be told
  from an edit, a transaction of several blocks, or anything beyond 1 MiB in a channel. Those stop the channel as before.
- A dependency vector counts changes, so a gap understates it by the deferred transfers. A collision can then be reported early, and clears.
- Rejected: withholding the grant until all offices have the release. The requester would wait for the slowest office.
- Rejected: waiting only at the new holder. Readers elsewhere would see the split transaction.

## A transfer changed which row a unique collision evicts

The rank began with the epoch. It is now the version minus the number of transfers, then the edit time, which a transfer keeps.
Offices of format 1 compute the old rank, and the two differ even without a transfer (a seeded row against an inserted one). So all
offices use the old rank until the last is upgraded, and then examine their evictions again.

## A release from a newer backup hid later edits

- Rejected: a release that keeps the epoch. An unshipped edit from the same backup could then outrank a release that the head office
  has already used, which gives two writers.
- Rejected: a higher epoch for the first edit after a start. The lost history can contain a start too.
- Rejected: resolving the conflict for the loser. It fires the application's triggers a second time.
- **Kept: the new holder repeats the transfer on top of the edit** (`StaleTransfer`), before it grants or passes on the token.
  The epochs alone still decide who writes. An application at the new holder that writes without a call within about 0.5 s
  gets there first; the edit then stays an open conflict.

## Waits behind unrelated backlogs

A suspension waited for all that the neighbors had (27 s in `fault-testing.md`). Only an office's own changes move its tokens, so it now
waits for those and the head office's. Neighbors rely on more than that, which is the separate state `CAUGHT_UP`.

A grant waited 47 s behind a collision that waited for its dependency vector. A channel that carries a requested token now evicts without
a report after 1 s. Rejected: that limit for all channels, since it shows readers a missing row although nobody is waiting.

## A restart without a link

Each change that leaves an office passes through its agent. An agent that kept running compares the restarted database with the union
of all that it has seen (`ContinuityProof`). Rejected: comparing WAL positions, which an old copy passes once it has run long enough.
A crash that loses the last 200 ms of relayed changes has no proof, and stays suspended.

The simulation fails without the gate (`TRANSFER_OVERTAKES_ITS_BASE`) and without the comparison (`AGENT_TRUSTS_EVERY_DISK`).
