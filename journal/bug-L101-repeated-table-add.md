# L101: a backup from before `table add` reverted rows at all offices

**Found by** the tester of operator tools. An updated row got the backup's value again, and a deleted one returned.

**Cause.** The restored office ran the migration a second time, and published the backup's rows with the current time.

**Fix.** A migration now arrives with the last version that each office is known to have run. An office that repeats a `table add` sets
its rows aside, and gets its first publication back. The copy of a migration in the head office's channel overtook that statement in one
of two test runs, so such a copy of a `table add` waits for it.

**Rejected.** Deleting the rows: the table is local after the restore, so applications may have written it. Adopting them without
an operator would bring back the deleted ones.

**Test.** `AddedTableRowsIT.backupFromBeforeTableAddPublishesNoRowAgain`.

**Cost.** The table is empty at that office until its rows return, and `wait` fails until the operator has decided.

## A publication that no neighbor has stated

**Found by** the tester of the first fix. The rows were still published again if the neighbor had only logged the first publication or had
an earlier release, and if the migration was pending in the backup and ran before any neighbor was connected.

**Cause.** The statement of run versions came from a neighbor's applied rows, and a pending migration did not wait for it.

**Fix.** `PublicationCheck` uses what every release sends. Unless its tokens are resumed, which proves a current disk, an office with rows
in the table waits until its log has all of its own changes that its neighbors state. If those include the record of the migration, it sets
the rows aside. So it does if they come in a snapshot, which cannot be merged before the migration, and so does a head office, which
receives a migration only after a restore.

**Rejected.** Waiting for those changes to be applied, since the publication needs the migration. Waiting for every child, since one
offline depot would stop its rebooted hub.

**Tests.** `RepeatedTableAddIT`. The former case `restore_before_table_add` passed. The variant with an earlier release was not run.

**Cost.** After a database start, a `table add` of a table with rows waits for the parent or `office vouch`, and for an offline child
during the agent's first 30 s. An office whose own changes return in a snapshot sets its rows aside even if it never published them.

**Open.** The first publication may have reached only an office that is unreachable or no longer a neighbor. With the migration pending in
the backup, nothing that the office can reach tells that from a reboot. The case is `publication_at_offline_child`.

## A parent that was restored too

**Found by** the tester of the second fix. A depot that was restored with its hub published its rows again, although all offices were online.

**Cause.** The check trusted the hello of a hub that had yet to get the depot's changes back from the head office.

**Fix.** It waits until the parent states that it is caught up, as tokens do.

**Test.** `RestoredHubTableAddIT.depotWaitsForTheCatchUpOfItsHub`.

**Cost and remainder.** The wait ends after 5 minutes, and the rows are then published as before. Without that limit, a rebooted parent's
offline child would stop its siblings. By reading, two rebooted hubs would also wait for each other through a rebooted head office.
Setting the rows aside at the limit was rejected, because plain reboots would then empty the table.

## A parent that reports its catch-up early

**Found by** the tester of the third fix, who restored a hub and its depot behind a slow link. The depot published its backup's rows
within seconds.

**Cause.** `Peers.isCaughtUpFor` holds once the hub's tokens resume, which needs none of the depot's changes. The depot also remembered
that statement across a later restore of the hub.

**Fix.** The check no longer uses that statement. It reads the reports that the suspended tokens request anyway, from each office up to
the first that has caught up (`RecoveryScope.collectOwnChanges`). If one has changes of this office that its log lacks, it waits for them.
An office answers without running the migration, so two rebooted hubs do not wait for each other. Releases 0.1.0 and 0.2.0 have the same
endpoint; that was read, not run. The search also covers the offices behind a restored child, and former neighbors.

**Tests.** `RestoredHubTableAddIT.depotWaitsForItsChangesAfterTheTokensOfItsHubHaveResumed` and `RecoveryScopeTest`. The former case
`publication_behind_resumed_hub` passed.

**Cost and remainder.** No new message. Reported changes that have not arrived after 5 minutes set the rows aside. An office that does not
answer is awaited for 5 minutes on the parent's side, and during the agent's first 30 s on a child's side; then the rows are published.
That wait now also applies if the parent has resumed its tokens without catching up, and to a former neighbor whose move is not settled.
