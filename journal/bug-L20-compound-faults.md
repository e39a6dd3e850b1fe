# L20: a rollback together with moves or several restores

**Problem.** [bug-L20-lost-first-history.md](bug-L20-lost-first-history.md) left two cases in which a memory rollback loses an edit, and said that staging more would close both.
That was not measured, and it is wrong.

## Measurements

The `ROLLBACK` schedule got two variants. `-Drowship.simulation.rollback.moves=true` moves an office once in 150 steps, which is about six moves a run.
`-Drowship.simulation.rollback.restores=true` restores each other office with a probability of one half. Each figure is one run of 1,000 seeds. A run is "stuck" if it lost
nothing, but an office never got its copy.

| Checks | Moves only | Moves and one restore | Several restores |
|---|---|---|---|
| Before | 1 lost, 13 stuck | 63 lost or stuck | 16 lost |
| Only moves that cross a link count | 1 lost, 13 stuck | 35 lost, 20 stuck | |
| And samples of all relayed origins in both directions | | 36 lost, 21 stuck | |
| And pending claims despite a move, and all relayed changes need a proof | | 28 lost, 22 stuck | 12 lost |
| No exception for moves, and all relayed changes need a proof (500 seeds) | | 13 lost or stuck, of which at least 9 stuck | |
| `crossing-moves.patch`: the second row, and a replacement for the halting neighbor | 1 lost, 1 stuck | 38 lost, 2 stuck | |

A stuck run can hide a loss, because the recovered office has not merged anything. Without the exception for moves, 100 of 500 runs of the `MOVES` schedule staged acknowledged changes, without any lost write. That is M1 again.
The third and fourth rows gain little, and the fourth would stage nearly every row after two neighbors are rebuilt together. They are in [relayed-samples.patch](experiments/relayed-samples.patch).

## Why staging at the handshake cannot close it

In the traced runs with several restores, the link on which the histories met was already open. Both of its ends were restored, and lacked the reused IDs at their handshake. Each then got one history from its own side,
and they crossed in snapshots. No handshake ever saw both. Crossing deliveries are also normal after a plain move or restore, so they are no evidence. In other runs, a staged row was dropped because a sample "proved" it,
from an office that had the same history and had become the request's peer by a move.

## Two smaller fixes, of which the second has landed

They are in [crossing-moves.patch](experiments/crossing-moves.patch), which the markers' patch follows. `OfficeMove.crossesLink` was written before failover, and takes the
sides from the configured tree. If the peer is a fallback, no move counts as crossing, which could bring M1's false conflicts back. That was read and not run. With the patch, seed 176 of `SimulationTest`
has a false conflict, and passes if `crossesLink` always returns true; that was not traced. The second fix, which closes C335, does not need the first.

- **Any move suspended the checks of every link**, until that link's peer had acknowledged it. With 250 offices, a depot that is offline for days would nearly always have such a move pending.
  If a moved office and both its parents are on one side of a link, that link has stayed the only path between its sides. So only the other moves count (`OfficeMove.crossesLink`).
- **A recovered office waited forever** for its copy if the child that had halted it was moved away. It refuses all other neighbors, and without rows it cannot learn of the move. It now reads the move
  from the hello, and takes the copy from its first remaining neighbor. A first attempt used the stored tree, passed the simulation, and failed
  `HaltIT.takesItsCopyFromTheParentIfTheHaltingChildHasMoved`. A neighbor that is only offline is still awaited, because a copy with the second history would leave the first unprotected.

## Markers: the first version

Commit 94058309 has it as `journal/experiments/history-markers.patch`. "Next step" says why it did not land, and "Markers: the landed version" what changed.

Two offices that hold one ID from different paths must decide whether they hold one change. A memory snapshot copies every secret, so only bits that were drawn after it differ: edit times, or a nonce of a later handshake.
One office can lag by any amount, and the fork can be just before its end. So the other needs a record for each point at which a fork can leave its office. Those points are the handshakes, because a rollback breaks all links.

Before an office ships on a new link, it creates a marker: a random ID with its unacknowledged and all its later change IDs. Each link passes markers on ahead of any change. An office that already has a marked
change proves it by samples, or stages it and sends a marker of its own, so that one holder of the other version stages that too. Copies that the other marker's creator cannot prove become conflicts.
The first verdict was that this needs a barrier through the whole tree, and was too large. Three decisions removed that:

- **No barrier.** The first history is safe, because a marker precedes all that builds on the second. The second can be replaced before the dispute arrives, so its holder stages from the log too. A link refuses
  changes that the peer has sent before it confirmed their marker.
- **The first holder on each path takes the IDs out of the marker.** So one office stages each version, not all.
- **Publication does not wait for the network to settle.** A copy that is dropped as unchanged could be replaced later, so it is published regardless. That costs conflicts with equal versions, after a rollback only.

Each figure below is one run. "Lost" is of `ROLLBACK`, and "false" of the other schedules.

| Step | Result |
|---|---|
| Markers, with moves and several restores in every run | 0 lost of 500; 5 false of 400 |
| A dispute carries samples from the rows. A marker omits what the previous one has covered | 0 lost of 600; 1 false of 900 |
| Wrong: no dispute for IDs that any request has staged | 2 lost of 1,500 |
| No dispute only if the same link's handshake has staged them. A former neighbor's staged rows become a dispute | 0 lost of 2,000 |
| A marker omits what a sent snapshot covers. A holder without samples asks its other neighbors | Moves under traffic without any failure: from 2 false of 100 to 0 of 200 |
| Partial offices dispute too, but leave the IDs in the marker | From 1 lost of 500 runs with subsets to 0 of 600 |
| The handshake stages a neighbor's unsent changes only beside 0.3.0 | From 1 false of 100 `MERGES` runs to 0 of 200 |
| A marker omits own changes that have come back | `TortureIT` had 1,573 false conflicts after a rebuilt depot's link broke before its first acknowledgement. The simulation had not shown that |

The step before the last removes an older cause of false conflicts: a hub that is restored to just after it sent a first copy. The longer handshake had made the simulation reach it. No checker was changed.
The model of `office recover` now keeps the tree until the first copy, as the tree file does. Without that, a recovered head office forgot its moves, and about 1 run in 300 was stuck.

**Cost.**

- One more round trip in each handshake. The marker is created only after the peer has accepted the hello, because a refused link that retries would otherwise add one each time.
- Two rows at every office for each connection, for good, and one commit on the link's thread for each batch of them. A hello has one digest for each office. Neither was measured at scale.
- `HubRollbackIT` had no conflict. It now has 19 resolved equal ones, and one open for an edit that was replaced within the second history.

**What is left**, by reasoning; the simulation has shown none of it.

- An office that runs 0.3.0 would pass changes on without their marker, so none are created beside one.
- The staged rows are on one disk until they are published, like any unshipped edit.
- A successor of the first history can arrive without its base. No office then holds the ID, and the successor replaces an edit of the second history with that ID in the same row. Treating a missing base as held would dispute
  it, but without a sample, so each plain failover that overtakes a base could make a false conflict. A fingerprint of the base in each change would decide it, at a cost on every link.
- A snapshot transfer counts as proof that its link was alive. That is wrong if the memory snapshot falls between its request and its read. Without this rule, plain moves made false conflicts.

### Next step

1. `SimulationTest.moveRepeatsNoHandshake` fails: 6 of 100 runs repeat a handshake, and 0 of 100 without markers. A change that was in transit at the move travels up the tree while its marker comes from the other side, and
   `MarkerLink.checkChanges` closes that healthy link. Compare the arriving segment with the marker's samples instead, or dispute it after it is logged. Exempting IDs that the log already has gave 5 of 100, and
   sending reports before the markers are exchanged 8 of 100. Closed gaps at a marker's end also cause disputes, which stage nothing.
2. Each wider test found a fault that the simulation had not: false conflicts after a rebuild (`TortureIT`), a marker with 100,000 origins (`ManyIncarnationsIT`), and a retired office that waited for markers (`MembershipIT`).
   Those are fixed, and those three cases pass. Run the whole test suite, and the fault test with restores, several times. `FailoverIT`, `RollingUpgradeIT` and `SubsetIT` passed before these fixes.
3. The patch changes what `HubRollbackIT` expects, and lets a planted fault end with a missing chunk. Someone else must check both.
4. Measure the handshake and the stored markers with 250 offices.

With the patch, the three simulations passed all their promises on 1,000 seeds each, with moves and several restores in `ROLLBACK`. Without it, lost edits were also reported for seeds 1054 and 1324 of
`SubsetSimulationTest`, and for seed 134 of `SimulationTest` on a branch with more recovery requests. Those three were neither traced nor run with the patch, which changes each seed's schedule.

| Other idea | Obstacle |
|---|---|
| Count what was sent, not what was acknowledged, as safe | A resumed agent sends the second history into its dead links for 15 s |
| Detect the resume by the time that the machine has missed | A pause or a clock step looks the same, and a reboot hides it. The only safe reaction is a halt |
| A running hash with checkpoints | The changes after a lagging office's last checkpoint stay unproven |

## Markers: the landed version

`crossesLink` is dropped: markers check every link regardless of moves. The first version had passed 200 `ROLLBACK` seeds of each simulation. With 2,000 of each (seeds 1,000 to 10,999), and with
emptied offices beside partial ones, 14 of the 6,000 runs failed. Each row is one cause.

| Failure | Change |
|---|---|
| A change in transit met its marker, and the link closed (6 of 100 runs of `moveRepeatsNoHandshake`) | The link defers that frame and the later ones until the peer confirms the marker. A marker that a received snapshot covers waits up to 10 s for the merge |
| 8 runs: a partial office halted its parent, which then took the second history from a full neighbor. The parent staged its version, and its marker omitted the staged IDs, so the partial office staged nothing | An own marker omits staged IDs only if this database has written them. Omitting none made a false conflict after a plain restore (`RebuiltParentHistoryIT`) |
| 2 runs: no dispute, because the handshake had staged the IDs. An office with the same history then "proved" the copies | That exception holds only if the peer's hello had them, and the author of a relayed change proves nothing. Disputing all relayed changes instead listed replaced ancestors (`RestoredParentHistoryIT`) |
| 3 runs were stuck: the neighbor that should give the first copy was empty itself | The next full neighbor with rows replaces it (`FirstCopySource`), which also closes C335 |
| 1 later run: a dispute lost its IDs at an office with the same version, before a move put the other version behind it | A dispute keeps the IDs that an office proves |
| 3 later runs were stuck, and 2 overflowed the stack: a rolled-back head office had two trees | Faults of the model, which identified a move by its change ID and had no periodic comparison. The lost edits are checked before that comparison |
| By reading: an office without rows knows no outdated office, and created a marker beside 0.3.0 | It creates its marker after the first copy |
| By reading: with over 256 markers, a confirmation could precede the dispute | It waits for the queue to be empty |

**Moves without any failure.** A repeated handshake was not new: without markers, 3 of 400 seeds had one, when the new parent had unacknowledged changes from a snapshot. The markers' round trip made that 7 of 400, and
2 had a false conflict. After a move, the handshake now leaves such changes to the marker, whose samples had stopped after 1 MiB of log and now cover 64 segments. 1 of 600 seeds then repeated a handshake, in a first copy before the
moves, and none had a false conflict. A dispute scans all tables, so a marker also names the gaps of its sampled segments; a gap at the end of a segment had caused one. Large transactions in transit can still cause one.

**Cost.** A connection adds two markers, which travel like two edits: each link carries each once. Links that open together share one marker. A hello has about 12 bytes for each office. Samples leave a marker with the IDs that they prove.
Markers are never deleted. That needs the knowledge that all offices have one, which expiring tombstones needs too. Deleting by age would reopen the loss for an office that is offline for longer.

### The four remaining cases

1. **A snapshot as proof of a live link: closed.** An office now creates a marker after it has read a snapshot, and before it sends it. If the memory snapshot precedes that marker, the marker is of the second history and names
   the reused IDs. If it follows, the snapshot's changes precede the fork.
2. **An office runs 0.3.0: a limit.** That program accepts a change or drops it as known by its ID alone, and forwards no new message. If the two histories meet there, no code of a later release runs.
3. **The disk with the staged copy is lost: a limit.** When the histories meet, the last holder of one version may be a single office, which no design can prevent. Keeping all other holders from replacing their rows until the
   conflict has a second copy would stop their replication while that office is offline. Letting each holder stage would list each edit up to 250 times, and still lose it with the last of those disks. The window lasts until the other
   marker's creator answers, and the guarantee in it is that of an unshipped edit.
4. **A successor without its base: open, and still L20.** The simulation showed it in 1 of 6,000 runs: the first edit was destroyed with two disks, a third office had its successor, and took the second edit for that successor's base.
   The checker exempts exactly those IDs, unless `-Drowship.simulation.l20=true`. It is no limit, because some bits of the base's edit time in each change and in `missing_base` would decide it. That changes capture, the codecs and both apply paths.
   Disputing each missing base when a marker is learned is cheaper, but misses successors that are logged and not applied, and makes a false conflict when a failover lets a successor overtake its base.

The no-marker path, which a network with 0.3.0 uses, has its own simulation runs now, with one restore and no move. It loses an edit for seed 2424, which is case 2.

## Designs for the successor without its base

None is built, and each was judged by reading. So L20 stays a known issue, and is no limit: the first design would remove it.

| Design | Obstacle |
|---|---|
| About 12 bits of the base's edit time in each change with a foreign base. The outbox's `base_counter` has the room | It touches capture, both codecs, net effects, the fast and the slow path, `missing_base`, snapshots and table exchanges. Only a mismatch makes a conflict, so it is the design to build |
| Those bits as the low bits of the successor's own edit time, at no cost in bytes | Token transfers, merges and backfills set that time, and changes of 0.3.0 lack the bits, so each change needs a flag. Apply changes as much as above |
| Never ship a change before its base | The markers would then suffice. But one live edit of a row from a backlog would stop its channel until that backlog has crossed the link |
| Send a sample of each channel that the peer still lacks, and treat those IDs as held | The receiver must store it before the successor, which is one more commit for each round of a catch-up |
| Dispute missing bases, and ask the successor's author | It must decode all unapplied segments for each marker. A failover beside a restore of that author makes a false conflict, and is far more likely than the loss |

**Markers stay.** A marker whose changes a later one also names could be deleted, which would bound an idle link that keeps reconnecting. But a hello's digest is the count and XOR of all markers, so offices that delete
at different times would send each other all of them at each connection. Dropping only the samples of old markers makes false conflicts at an office that returns after a long time.

**The open conflict of `HubRollbackIT` stays.** Its edit was replaced by a successor of the same history. A holder that gets a dispute cannot tell that from a successor of the other history, because a base is only an ID.
The fingerprint of the base would decide this too.
