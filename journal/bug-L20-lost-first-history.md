# L20: edits lost after a memory rollback, and the remainder

**Problem.** A rolled-back office reuses change IDs. The known cases needed a hub that had lost the first history too. The `ROLLBACK` schedule
was written first, and 78 of its 1,000 runs lost an edit or failed a merge with the checks of 0.3.0. Several of those had no restored hub at all.

## Options that were not built

| Option | Obstacle |
|---|---|
| A new origin after each disconnection or clock jump | Applications write before the agent notices either, so reuse only narrows. Each disconnection would add an origin for good |
| Four bytes for each transaction | 1 GB a day at peak, and a rebuilt office lacks them |
| Stage each relayed change that no sample proves | A lost acknowledgement and a long outage would make false conflicts without any restore |
| Hold a restored hub's second link until the first has delivered | A slow depot that connects first would cut off the head office |

## What was built

The counts are failed runs, with half of the other offices restored or emptied beside the rollback.

| Step | Failed runs |
|---|---|
| 0.3.0 | 78 of 1,000 |
| `LinkBaselines`: a claim beyond what the hub had when that link ended needs a sample. `PendingClaims`: the hub passes claims to the office that made the changes | 40 of 1,000 |
| A match in the archive proves only lower counters. It had proved all deleted changes of its origin | 24 of 1,000 |
| While IDs are disputed, only one link delivers them. A merge that leaves no head skips the row, and no longer fails forever | 6 of 1,000 |
| A sent snapshot counts only once the peer has it. The neighbor stages too if the office has deleted the segments | 9 of 2,000 |
| An unmerged snapshot counts as a delivery. A recovered office does not halt a second time | 6 of 2,000 |

Four more faults were in the proofs:

- A segment that was only partly new had brought the second history into the log that was then asked for samples.
- Two offices with the first history proved each other across the rolled-back one.
- A gap that both histories had closed counted as a match.
- Older samples were not read again once the hub had the IDs in question.

## Wrong steps

- Passing claims on over several hops let two hubs wait for each other's hearsay: 2 of 2,000 runs never fell silent.
- Checking all relayed changes, not only those of a neighbor, would stage nearly every row after the head office and a hub are rebuilt together.
  The simulation showed the small form of that as false conflicts. A longer chain needs two restored offices in a row, so it was given up.
- A hub that got a change back from one depot suspected the same change at its other depots.

The schedule now restores at most one other office, and the checks cover that. The table's last rows therefore overstate what the final code does for several.

## A proof from a neighbor that connects late

The reverted attempt of [bug-L20-late-proof.md](bug-L20-late-proof.md) let any neighbor prove any staged row. Now a neighbor counts only if it claims own
changes beyond its baseline, and only for changes that this database has written itself. A recovered office has written none. Publication waits up to
a minute after the agent's start for each neighbor.

## Why the remainder cannot be removed

Take an office whose disk has a change `a` under ID x, and no acknowledgement of x. Its neighbor claims x, and has a later version of `a`'s row.
No reachable office has a segment, a sample or a row with ID x.

- In world 1, the office shipped `a`, and was then restored to before the acknowledgement. Someone edited the row twice afterwards.
- In world 2, the office shipped `b` under x, was rolled back, and then wrote `a`. Someone edited `b`'s row once, and `a`'s row three times.

A row stores only its last change. Choose the edits of world 1 to end in the same stamps as those of world 2, `b`'s row included. All reachable
disks are then equal, and so is every message that any protocol could derive from them. World 1 needs no conflict, and world 2 needs one. So each
design either logs a false conflict or loses `a`. Rowship logs the conflict.

Keeping more only moves the premise. A record of x at the neighbor is destroyed with that disk, and a record at every office must be kept for each
transaction and for as long as any backup exists.

The same argument covers a move. An office that has shipped x to one neighbor cannot tell whether a moved office's x came by that path or from a first
history. There Rowship accepts the claim, because a false conflict at each failover would need no fault at all. That is a choice, and so is the limit of
one restored office: staging more would close both, at the price above. (Measured later, it does not: see [bug-L20-compound-faults.md](bug-L20-compound-faults.md).)

## Cost

One row for each neighbor is written at an agent's start, and deleted when its link opens. A hello has two more small vectors. After a hub's restore,
each neighbor with changes that were in transit can cost one more reconnection of another link.

## W9 and L15 stay open

| Idea | Obstacle |
|---|---|
| W9: catch up by one snapshot when gaps were closed without proof | The merge must treat applied IDs as unknown, in place and in an exchange. That is the version vector that can shrink |
| L15: claim the gaps below the changes that a dump's outbox lacks | It would hide each transaction that was open in the dump, which turns a false conflict into W9 |
| L15: never truncate the outbox if a standby may exist | A disconnected standby without a slot leaves no trace, so every office would pay |
