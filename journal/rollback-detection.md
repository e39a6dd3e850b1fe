# Detecting a rollback that keeps the origin, and clones

## Problem

The origin changes with each server start and each restored dump. A resumed memory snapshot changes neither, so the
office draws counters that its neighbors already have, and they skip its new edits as known. Two live copies of one
office have different origins, so no change is skipped, but they share keys and tokens and replace each other's link.

## Options

| Option | Verdict |
|---|---|
| Halt if the neighbor states counters that are not drawn yet | Kept, but it is not enough: an office that edits offline passes the neighbor's highest counter. `HaltIT` has both cases |
| Store what was released to each neighbor before sending it | Needs a durable write before each send, and misses changes that took another path after a move |
| A hash chain over each origin's segments | Relays concatenate segments, a restored office seals the same changes again, and a state transfer has no segments. There is no canonical chain |
| Witnesses: change ID and edit time from the neighbor's newest segments | Chosen. No cost per change |

One witness, the last change, was the first idea. A transaction that was open in the snapshot has the same counter and
edit time in both histories, and a counter can be a closed gap in one and a change in the other. So each of the last 8
segments gives one witness: its highest counter, or a closed gap.

The log has no index by counter. The neighbor's mark is rolled back with everything else, so whatever it covers is from
this history, and only the entries beyond it are read: normally under a second of traffic.

## Which clone halts

Nothing tells a production server from a test restore that was started by accident. Refusing the newer origin would
refuse every restart, so the older one halts. Recovery is cheap there, because its change IDs are valid.

That let a staging copy halt production, and ship its test edits. One fact does tell them apart: the office is still
connected when the copy dials. The parent now withholds its hello while the child's link is responsive.

| Option | Verdict |
|---|---|
| Refuse a database that looks restored | A real restore looks the same, and a file copy does not look restored |
| Compare origins in the handshake | Too late: the transport has already replaced the office's link |
| Refuse while bytes arrive on the old link | A socket drains after its process has ended, so a restart on a slow link would look like a copy |
| Refuse without a halt | The copy keeps dialing, and takes over during the office's next restart |
| Ping over the old link; an answer refuses the copy, which halts durably | Chosen. No new message. A reconnection waits until the old link closes or has been silent for 3 s |

The first rule remains for a copy that connects while the office is offline or stopped: the parent cannot tell that from a real restore.

## Recovery after a rollback

Relabelling the second history in place would need the first history's rows, which a state transfer omits because their
IDs look known. Taking a new copy and adopting the undelivered rows reuses two tested paths instead.

## A hub that ships before it is caught

The hub's first history reached neighbor A. After the rollback, its second reaches B, which has nothing to object to. Then
A halts the hub. Recovering only the hub left these faults:

| The hub's new copy comes from | Result |
|---|---|
| A | B skips the first history as known, forever. Where the second drew more counters, those changes come back from B and are adopted as well |
| B | The hub and B never get the first history. Adoption finds the second history's rows equal and publishes nothing, so A never gets those whose counters it knows |
| Either | B's edits name bases that are other changes on A's side |

| Option | Verdict |
|---|---|
| Ship only once every neighbor has checked the history | An offline neighbor would block replication. Without A, the hub cannot tell a rollback from an outage |
| Publish the ambiguous rows again under new IDs, at each office | Bases stay ambiguous, so the conflict logs would differ |
| Spread the fork to all offices in the hello | An office on A's side without segments of the hub could not prove that it is sound, and would be rebuilt for nothing |
| Recover each office that has the second history, hop by hop | Chosen. It reuses the new copy and adoption, and adds no cost per change |

`recover` marks every other neighbor as suspect, and keeps one witness for each discarded segment of the hub. A suspect is
cleared if it has no change of the hub beyond A's mark, or if its newest witness is not among those. Otherwise it is
refused, so it cannot supply the new copy, and the next hello halts it. Its own recovery marks its neighbors. The first
version took the newest witness of any kind and rebuilt a sound office: both histories had closed the same gap.

Later replaced: see `anti-entropy.md`. Open at the time: an office that is moved or restored with the second history during the recovery is not checked. Only an office's own
rows are set aside, so a discarded copy loses its undelivered conflict resolutions, and another office's changes that
exist nowhere else.

## A restart between the rollback and the first link

With a new origin, undrawn counters of the old one look like an ordinary restore, and the newest witnesses are beyond the
office's log. A few edits between the rollback and the restart were therefore lost, along with the changes whose counters
they reused. Now a neighbor that has more of an earlier origin than the office states closes the link once, and sends
witnesses from where the office's log ends. The office seals its earlier origins before its hello, and keeps its old mark
until the neighbor acknowledges that hello. An ordinary restore pays one reconnection.

## A rollback beyond the retained segments

An office is rolled back, edits, and restarts before it connects. If the neighbor has deleted the segments at which the
office's log ends, there is no witness, and the reused IDs look like those of a restored backup. `anti-entropy.md` closes this.

| Option | Verdict |
|---|---|
| A running hash for each lane that outlives the segments | The neighbor has the hash at its own end, and the office at an earlier one. Comparing them needs the changes between, which are the deleted ones |
| Sparse checkpoints of that hash, or sparse witnesses | They check a second history only if it passes a checkpoint. The dangerous one has a few edits |
| A hash for each transaction, kept forever | Sound, and nothing much smaller is: a backup can end at any transaction, and a snapshot copies every secret, so the neighbor must tell each true prefix from a false one. Four bytes each are 1 GB a day at 3,000 transactions/s |
| Halt if a change is later than a witness with a higher counter | Needs no storage, but trusts the clock. A resumed snapshot starts with the old time, and a backward step would halt a sound restore |
| Halt whenever no witness is found | Halts every restore of an old backup that was taken under load, and adoption turns its last edits into conflicts |
| Compare the rows of the unconfirmed changes | A later edit of the row at the neighbor hides the difference. `verify` already does the rest |

The neighbor now logs a warning in that case. `UncheckedRollbackIT` builds it with real retention, and `verify` names both rows.

## Test

No memory snapshot is available to the tests. They pin `rowship.get_origin()` and restore a file copy, which gives the
agent the same state. The test's two clones run one after the other. Two that ran at once, from a base backup, were tried
once outside the suite: the older halted, and after `office recover` the edits of both were there. The check's first catch was
`BadInputIT`, whose mock depot stated an invented origin and thereby halted the real one.

## Histories without a segment

Witnesses are called history samples in the code. Retention deleted them with their segments, and a snapshot could then replace an
edit under a reused ID.

| Change | What it gains by itself |
|---|---|
| Retention archives each channel's 8 newest samples, and 4,096 own ones beyond a neighbor's mark | A rollback after a long outage halts, and an ordinary outage needs no comparison |
| An office with unproven changes reconnects and asks for samples of their origins | A neighbor's head under a reused ID is found also if no counter was lost |
| A proof against the neighbor that has the lost changes counts for all neighbors | By reading, the cause of 37 false conflicts: a restored hub proved its backup again to a rebuilt child. The original run was not repeated |
| A snapshot does not claim unproven IDs whose segments its sender has deleted | The receiver's head from the first history survives as a conflict |

Three wrong steps were found by fault runs, of which 7 of about 23 with restores had false conflicts:

- Staging each unproven change made a cold backup's last edits conflicts. A complete incarnation is now only compared. So an edit can
  still be lost if every counter was reused, and the neighbor has neither a segment nor a head of the first history.
- Withholding every unproven ID from snapshots kept ancestors as losers at the receiver, and anti-entropy spread them unevenly.
- An office asked for samples only if it had lost nothing, but a cold backup lacks a later incarnation.

## The original wins

Halting the older of two copies let a staging copy stop production after an outage. Each database now stores a priority: the time
of its set-up or last `office recover`, or the negated time of its last start at another host, directory, port or database. The parent's
refusal names the connected agent's priority. A higher one replaces the link, and a lower one halts. The price is that a replaced server
that starts again halts its restored successor, until `office recover` is run there. Asking for a confirmation of each restore
would also keep the copy's edits out, but restores are documented to need no notice.
