# A restore that has lost a retirement, and the simulation of admission

## Problem

After the restore of a whole disk, nothing on it names a later retirement (S202). The retired office won the race whenever it dialed before a neighbor had delivered the
retirement, even with all neighbors online. A refusal of late edits was also a column of the office's row, where more edits win (D8).

## A refusal as its own row

A refusal is now a row of `office_move` with neither parent, and only a later acceptance that knows the row deletes it. Release 0.3.0 reads such a row as a retirement, which is true,
so no new table and no upgrade step is needed. The head office repairs the column for offices that still read it.

## Who tells a restored office

| Option | Verdict |
|---|---|
| Admit children, and hold their changes back | The retirement itself is a change that a child must deliver, so this needs a filter in the peer session |
| Neighbors state the retired offices before the hello | Chosen. The frame that spreads keys carries them, and they become lost rows of `tree.json` |
| Wait for one other neighbor | Two retired children would confirm each other, with a third about to dial |
| Wait without a limit after each recognized restore | A restored head office with one offline hub would cut off the other. The regression case `watermark_resumes_added_rows` needs exactly that link, and so does the promise that one offline office stops no other |

So the office waits for its parent or all of its children, for at most 10 s. Only a restored database without any `tree.json` waits without a limit. That does not happen in an ordinary
restore, and an operator has just made that directory. A head office without children also waits, so `wait` no longer passes before a lost child has dialed (C102). Admitting that child
stays an operator's decision, for the reason in `bug-C102-head-older-than-children.md`.

## What no design can remove

The argument of `bug-S202-lost-retirement.md` stands for a disk whose informed neighbors all stay offline. The connected offices then have the same state as after a restore without any
retirement, where they must replicate. A block-level snapshot is not even recognized as a restore.

## The simulation

`MembershipState` has all decisions on who may connect, and `ParentSearch` those on whom to dial. `AdmissionSimulationTest` runs both with moves, retirements, rebuilds and restores, against six
invariants and seven planted faults. Replication is a union of edits, and the order of a handshake is a model of `LinkRegistry`.

Its first 1,000 seeds failed twice, for one cause that release 0.3.0 also has. A row reads as retired if `office_move` says so, while its stamp can be that of a concurrent move. `tree.json` took that stamp for
the retirement's. A restored database that got only the move back then overwrote the saved retirement. A saved retirement is now lost for as long as the stored row is not retired.
Two failures in the next 8,000 seeds were the checker's: it expected a hub to learn from a parent that refused it as retired.
