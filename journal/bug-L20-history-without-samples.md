# L20: a memory rollback lost edits, and a restore made false conflicts

**Found by** the tester of known bugs, under a rebuilt hub. A rolled-back depot lost 100 of 200 edits, and a restored one got 10
false conflicts.

**Cause.** Only the neighbor was asked for history samples, and a rebuilt one has none for rows that were replaced. Without a
sample, the office staged its unproven changes only if it also lacked counters.

**Fix.**

- A neighbor that lacks the segments asks its connected neighbors and the head office (`RemoteSamples`). The rollback then halts,
  and the restore is proved.
- Unproven changes are staged also if no counter is missing, so one that is replaced becomes a conflict.
- A neighbor without rows claims nothing in its hello. If its first copy then brings changes of this office that it had not
  acknowledged before, the handshake is repeated.

**No fix exists for the rest.** Take two histories in which no reachable office has a sample. In one, the depot's changes were shipped
and then overwritten. In the other, different changes were shipped under the same IDs and overwritten. All reachable disks are equal
in both, but the first needs no conflict and the second needs one. So the office logs the conflict, which is false in the first history.

**Waiting for a sample.** The handshake cannot wait for an offline office, but the publication of the staged rows can. `StagedRowProof` waits for the
head office, asks each reachable office behind the neighbor, and drops the rows that a sample proves. That also covers a moved office.
`RebuiltParentHistoryIT.restoreMakesNoConflictWhileTheOfficeWithTheSampleIsOffline` shows it. A true conflict appears that much later.

**Failed attempt.** Staging without any exception failed `HaltIT.logsNoConflictForACompleteBackupWithoutASample`, which requires the
other answer for a cold backup under the head office. An exception for that case left a loss; see below.

**Test.** `RebuiltParentHistoryIT`.

**Cost.** A handshake can wait 5 s for samples, and each unproven history costs a scan of the tables.

## A snapshot that overtook the comparison

**Found by** one failure of `keepsEditWhoseReusedIdReachesTheHubAfterTheHandshake` on a loaded machine. Its output was not kept, and
12 repetitions on one core passed, so the cause comes from reading.

**Cause.** The depot repeats the handshake when the hub reports its first copy. But the hub can offer a snapshot before that report:
it relays its first copy while it merges it, and it sends no report until its first flush. The depot merged that snapshot, which
claims the reused ID, and lost its edit. The test now holds the hub's merge with a lock, and showed the loss at once.

**Fix.** An office with rows ignores the offers of a neighbor that has not reported rows.

**Cost.** A depot that is far behind waits for its rebuilt hub's merge.

## A child of the head office

**Cause.** Under the head office, a complete earlier incarnation without a sample counted as a cold backup, and was not staged.

**Fix.** The exception is gone. The cold backup that needed it is now proved: a snapshot's receiver archives the sender's last changes
in it as samples (`SnapshotSamples`). A rollback to before such a snapshot halts.

**Tests.** `UncheckedRollbackIT.haltsIfASnapshotHasDeliveredTheReusedId` and `keepsEditIfTheHeadOfficeHasNoSampleOfTheReusedId`.

**Cost.** A cold backup of the head office's child can make false conflicts, as other backups can, once no sample of its last edits
is left.

## A parent that has lost the first history too

**Found by** reading, and shown by the case `rollback_below_restored_hub`. A restored hub accepts the second history as new. The head
office's snapshot then claims the same IDs, and the hub drops the edit as an ancestor.

**Cause.** A handshake compared only the two offices' own changes.

**Fix.**

- A hello also has three samples of each office behind the receiver, and older ones if the receiver has lost changes of that office.
  `RelayedHistory` compares them with the log, the archive, the sender of a snapshot and the rows.
- After a contradiction, the hub stages the heads and the unapplied changes under those IDs, and its next hello makes the neighbor do
  the same. From there, they are an unproven history. No office halts for this.
- An office repeats the handshake if its neighbor gets changes of its running origin by another path, and then halts. Otherwise the hub
  would skip its next edits as known.
- A parent repeats the handshake if its child has taken the first copy from below.

**Test.** `RestoredParentHistoryIT`.

**Cost.** Up to two queries and three samples for each office behind the neighbor, in each handshake. One more reconnection after a
hub's crash or a move.

**Remainder.** Without any sample that both sides can check, the relayed changes count as equal. Staging them instead would affect each
plain restore of a hub that gets a depot's snapshot first: all that depot's rows since the backup would be staged, and each one that is
edited during the comparison would become a false conflict.

These were considered first; the last is close to what was built:

| Option | Obstacle |
|---|---|
| The hub takes nothing from a child until it has caught up with its parent | Every restart of an isolated hub would cut off its depots, since a restart looks like a restore |
| The depot stages what its hub has not acknowledged | It cannot tell a rollback from an ordinary reconnection, so replaced edits would become false conflicts in plain use |
| A merge keeps a head whose version is not below the sender's | A second edit of the row at the head office defeats it |
| Neighbors exchange samples of every channel | It needs a new handshake, and a halt of an office that is not on that link and whose changes have spread |

## False conflicts in a fault run

Six runs of `torture` with 5 offices and only restores, expired logs, cuts and moves (seeds 1 to 6, 120 s each) tried to repeat X4, the
superseded entries without a concurrent edit. None did. Seed 4 had 28 false conflicts of unproven edits, beyond those that the checker
allows. By the logs, a restored depot staged its edits in a handshake with its former parent, and left for the new one before the samples
arrived; and a restored head office's neighbor had deleted its segments. Neither was traced further.

With `StagedRowProof`, two more runs of seed 4 had no unproven edit and no violation, at 500 edits/s and at 1,000 with wipes. A seed does not
fix the timing, so they do not prove that both causes are gone.

The case `hub_restore_under_load` restores a hub while three offices pass 1,000 rows among them, so that no two edits are concurrent.
Its first four runs had no conflict, so X4 is still not reproduced.

## A refused handshake hid the contradiction

**Found by** an intermittent failure of `RestoredParentHistoryIT.haltsOnceTheHubHasCountersThatTheDepotHasYetToDraw`: after `office recover`
and `office adopt`, the second history's edit was in no conflict log.

**Cause.** If the hub cannot check the head office's newest samples, the head office closes the link to send older ones. But the hub had
accepted the first hello, and put its relayed IDs into the head office's mark. The second handshake compares only what the mark lacks, so it
found nothing. The depot's recovery stages only unacknowledged edits, which often hid the loss.

**Fix.** A hello adds only the peer's own changes to its mark. All others wait for the peer's first acknowledgement, as this office's own did.

**Test.** The same one. It now writes the first history in one transaction, and waits for the hub's acknowledgement.

**Cost.** The mark advances one round trip later.

## A second history that overtook the hub's catch-up

**Found by** reading that fix, and shown on a slow link. The restored hub's handshake with the head office came first, and found no shared
ID. The depot then delivered its second history, and the hub dropped the first as known.

**Fix.** The hub forwards the samples of changes that it has yet to receive to the neighbor that made them (`PendingSamples`). That one
halts if it has another change under such an ID, or lacks one of its running origin.

**Test.** `RestoredParentHistoryIT.haltsWhileTheHubIsReceivingTheFirstHistory`.

**Cost.** A few samples in a hello, and a read of the unacknowledged log up to them.

## A depot that was restarted after a shorter second history

**Found by** reading that fix, and shown by the former case `rollback_during_hub_catch_up`.

**Cause.** The forwarded samples are of the first history's end. The restarted depot lacks those IDs, as any restored office does.

**Fix.** If a neighbor lacks own changes that another neighbor claims, and both claim IDs that the hub lacks, the hub requests samples of
those and repeats the handshake (`PendingSamples.requestOlderSamples`). The depot halts before the hub takes its second history.

**Test.** `RestoredParentHistoryIT.haltsAfterARestartWhileTheHubIsReceivingALongerFirstHistory`.

**Cost.** If two neighbors were both restored, one request of up to 5 s and one reconnection. A hub that is restored alone pays nothing.

**Remainder.** Nothing is compared if the depot connected before the head office and is still sending (case `rollback_before_hub_catch_up`),
if the rolled-back office is a grandchild, or if the request times out or meets an earlier release. Two options were considered and not built.
Repeating the depot's handshake at the head office's hello would race with the frames that are being logged. Refusing the later link until
the hub has the shared IDs would cut off a plainly restored hub from its parent or its depots for a whole catch-up.

## Why `rollback_below_restored_hub` has no general fix

The hub has the depot's edit of a row under some ID. The rebuilt head office claims that ID, has a later version of the row, and has no
sample. In one history, that edit is the one that the head office once had and replaced; the hub was restored, and got it again from the
depot. In the other, the head office had a different edit under that ID. A row names only its last change, so after two further edits
all disks can be equal in both, but only the second needs a conflict. The case itself has one further edit, which a comparison of version
numbers could expose; that was not built. In general, the hub can only choose which answer is wrong. Staging would keep the
edit, and would make false conflicts of a depot's replaced edits whenever a restored hub gets them before a parent without their log
connects. That needs no memory snapshot, so it was not chosen. A fix for both needs a record of each replaced change that outlives the
log and a rebuild; [rollback-detection.md](rollback-detection.md) has its cost.
