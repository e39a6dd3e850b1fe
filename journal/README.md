# Journal

Each file records a design decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of
its time, and the [manual](../README.md#documentation) describes today's. Older entries say *knowledge* for version vector, *lane* for
channel, *sealing* for capture, *state* for snapshot, *shape* for schema version, *frontier* for dependency vector, *floor* for log start
and *witness* for history sample.
[experiments/](experiments) has measuring scripts and rejected code.

## Capture

- [Stamp placement](stamp-placement.md): the stamp is a set of columns in the row itself.
- [Capture](capture.md): triggers write an outbox, which is in backups, and logical decoding gives its commit order.
- [Capture by statement](statement-capture.md): a statement's rows reach the outbox through transition tables.
- [Outbox chunks](outbox-chunks.md): one outbox row holds a page of a statement's changes.
- [Partitioned tables](partition-capture.md): row triggers take over once a transaction changes a key.
- [Single rows](single-row-cost.md): where their instructions go, and why 80% of the plain rate is missed.
- [Unused counters](counter-gaps.md): a transaction draws counters from a locked window and then from blocks, so gaps close by proof.
- [Visible commits](visible-commits.md): a decoded commit is logged only once it is visible, and a doubtful slot is replaced.
- [Outbox recovery](outbox-recovery.md): without a slot, commit timestamps give the order.
- [Restamped rows](restamp.md): a row that is stamped twice keeps its constraint checks.
- [Write cost](write-cost.md): triggers are tuned by instruction counts, because timings hid each small gain.
- [Trigger cost](trigger-cost.md): what the triggers' checks cost, and how much of it was won back.
- [Sequence modes](sequence-modes.md): four declared modes replace guessing who calls a sequence.
- [Stale keys](stale-keys.md): each database start is treated as a restore.
- [Limits of application SQL](application-limits.md): wide keys, natural joins, key locks, returned versions and `lastval()`.
- [Assumptions about PostgreSQL](postgres-assumptions.md): a silent WAL sender, advisory lock keys, and flushing on old minor releases.
- [Outbox truncation](outbox-truncation.md): a dump that the primary cannot see fails instead of lacking entries.

## Log and shipping

- [Channels](lanes.md): a segment is identified by the counters that it covers, not by a sequence number.
- [Closed incarnations](incarnations.md): version vectors are tries with digests, so past database starts cost little.
- [Links](links.md): liveness counts bytes, and a child dials beside a silent link.
- [The live path](live-path.md): the log commits asynchronously and at a limited rate.
- [Live CPU](live-cpu.md): the log's commit interval grows with the load, at a cost in delay.
- [Live delay](live-delay.md): collections and run queues in a catch-up, a hub's crash, and 200 offices.
- [The WAL sender](wal-sender.md): an origin filter would save 1% of a catch-up.
- [A command's start](command-start.md): each command loads only what it needs.
- [Live bytes](live-bytes.md): each direction of a link is one compression stream.
- [Retention](retention.md): the log has a budget in bytes, and a neighbor behind it gets a snapshot transfer.
- [Change kinds](change-kinds.md): a skippable frame carries them, which 0.3.0 ignores.
- [Old peers and close reasons](oldest-peer-and-close-reasons.md): releases before 0.3.0 are refused, and TLS negotiates typed reasons.
- [Withheld segments](withheld-segments.md): intact segments behind a damaged one are kept.
- [Thin links](thin-links.md): when a link is thin, how it stays full, and the bytes beside row values.
- [Column deltas](column-deltas.md): how the sender knows the changed columns, misses, checksums, and encoding once at a hub.
- [Net effect](net-effect.md): why a thin link carries every version of a busy row, and the codec that makes that cheap.
- [Latency in a catch-up](catch-up-latency.md): what slow commits and live edits wait for, the backlog's throttle, and the highest edit rate.
- [Row subsets](subsets.md): how partial offices are filtered, compared and recovered from.
- [The cost of row subsets](subset-benchmark.md): bytes, disk and CPU of a partial depot and its hub.
- [A hub's CPU and memory](hub-cpu.md): one read of a backlog for many depots, the read-ahead among 250 origins, and relayed batches.
- [Converting tables to scopes](subset-conversion.md): the printed script, and what Django needs.
- [Many offices](many-offices.md): heap profiles, and the costs that grew with the square of the offices.
- [Failover routes](failover-routes.md): how an office chooses and follows a route, and the measured stalls.
- [Fallbacks](fallback-membership.md): where they are stored, and what they mean for token recovery and retention.

## Apply and snapshot transfers

- [Locks in apply](apply-locks.md): apply queues for row locks under a monitor, and is the victim of every deadlock.
- [Interleaved backlogs](interleaved-backlogs.md): backlogs that depend on each other are applied in causal order.
- [Replica triggers](replica-triggers.md): rows are written in parallel, and only their triggers wait for the preceding commit.
- [Session settings](session-settings.md): users' SQL runs under the database's time zone and search path.
- [Join order](join-order.md): the plans of apply do not depend on table statistics.
- [Replay CPU](replay-cpu.md): which savings in the agent, the statements and the WAL sender were kept.
- [Large transactions](large-transactions.md): they are streamed and encoded while they are open.
- [Snapshot transfer in place](state-transfer.md): the merge of release 0.1.0, and why one backend missed the goal.
- [Table exchange](table-exchange.md): a large snapshot is built in shadow tables, whose files then replace the live ones.
- [Table exchange tuning](table-exchange-tuning.md): convergence beside backlogs and migrations, full disks, and why CPU bounds a catch-up.
- [Replay on four cores](replay-four-cores.md): what bounds a catch-up of the heavy workload, and why its goal is missed.
- [Replay tuning](replay-tuning.md): a backlog gets one connection for each core, but no larger batches.
- [Replay limits](replay-limits.md): larger buffers, a heap that follows the host, and where each remaining core-second goes.
- [Replay and cores](replay-cores.md): what bounds a catch-up's CPU on 4 and on 32 cores.
- [Long values](long-values.md): an applied update keeps an unchanged long value.
- [Server settings](server-settings.md): set-up sizes the buffers and the write-ahead log for a catch-up.
- [Waits for bases and writers](waits-for-bases-and-writers.md): two shortened waits gave wrong answers.
- [Older snapshots](older-snapshots.md): rewritten rows are frozen for readers that began earlier.

## Conflicts and tokens

- [Relaxed checks](relaxed-checks.md): a late row that violates a new constraint stays in its table.
- [Version numbers](version-numbers.md): an edit claims the next number and names its base, and the parent confirms it.
- [Constraints](constraints.md): a table holds colliding rows greedily by rank, and evicted rows can return.
- [Destroyed changes](destroyed-changes.md): a probe of all offices, not a timeout, decides that a base is lost.
- [Conflict cost](conflict-cost.md): where the time to store a conflict went, and which savings were kept.
- [Resolutions](resolutions.md): a resolution logs what it replaces, and a rejected row is set aside as an ordinary conflict.
- [Merge functions](merge-functions.md): the head office merges in batches, and saves ordinary edits.
- [Edit tokens](tokens.md): safety is in the row, and messages provide only liveness.
- [Token transfers](token-transfers.md): a transfer waits for its base, and does not rank as an edit.
- [Table tokens](table-tokens.md): one call acquires a table's tokens in windows of keys.
- [Redundant losers](redundant-losers.md): which conflicts the head office closes by itself.
- [Edited again](edited-again.md): change IDs, not clocks, tell whether a row changed after its conflict.
- [The scope of a resolution](resolution-scope.md): markers attribute deferred triggers, and confine `is_merging()`.
- [Evicted duplicates](evicted-duplicates.md): a delete takes equal evicted rows with it.
- [Optimistic locks](optimistic-locks.md): why a counter does not notice a winner, and what is logged.
- [Deferrable rechecks](deferrable-rechecks.md): apply runs PostgreSQL's own check.
- [Orphans](orphans.md): acceptances, `NOT VALID` foreign keys and local tables.
- [Local cascades](local-cascades.md): a foreign key keeps its actions, and a trigger repeats them for applied changes.
- [Automatic set-aside](automatic-set-aside.md): which rejected rows become conflicts without an operator.
- [Recalling a holder](holder-recall.md): a connected holder is stopped before its retirement.

## Comparison and recovery

- [Verification](verify.md): bucket hashes leave out the rows in transit, so copies compare under live traffic.
- [Anti-entropy](anti-entropy.md): neighbors compare key ranges in short MVCC snapshots, and deliver lost changes.
- [Rollback detection](rollback-detection.md): neighbors compare histories on each connection, and a clone or a rollback halts.
- [Retirement and adoption](retirement-and-adoption.md): a change's rank is fixed when it enters the network.
- [Moves](bug-M1-move-conflicts.md): all marks count until a neighbor acknowledges a move.
- [A lost first history](bug-L20-lost-first-history.md): rollbacks below a restored parent, and what stays undecidable.
- [Copies and restores](copy-location.md): an agent halts at another location, and on a former primary.
- [Key revocation](key-revocation.md): a rebuild revokes the office's earlier key.
- [Lost retirements](lost-retirements.md): refusals are rows, and admission is simulated.
- [Undecided rows](undecided-rows.md): `verify` counts what it cannot compare.
- [Absent bases](absent-bases.md): a key that was changed behind the triggers is not spread.
- [Promotion](promotion.md): a fence and one commit replace a destroyed head office.
- [Simulated loss detection](simulated-loss-detection.md): the simulation runs the decisions of loss detection and `office recover`.

## Set-up and operations

- [Set-up](set-up.md): one run lists every obstacle with its fix, and `join` fetches the current schema.
- [Database roles](database-roles.md): the agent is no superuser, because it runs the code of tables' owners.
- [Enrolment](enrolment.md): an invitation is a single-use certificate with its own key.
- [A first copy as a file](first-copy-file.md): the file holds only the chunks of a snapshot that the parent stores.
- [Inviting and watching 250 offices](large-network-operation.md): a repeatable invitation, and a folded status.
- [Schema changes](schema-changes.md): migrations travel as control messages, and earlier changes are converted on arrival.
- [Migration cost and waits](migration-cost-and-waits.md): a migration visits only its own tables, and cannot deadlock with a snapshot.
- [Upgrades](upgrade.md): one set of scripts installs and upgrades, and two releases replicate with each other.
- [Status and wait](status-and-wait.md): requests spread over the tree, and reports hold only durations.
- [The console in an incident](console.md): a value that cannot be measured is null at its source.
- [Packaging](packaging.md): a launcher sets the JVM's options and uses a class-data archive.
- [Start-up](startup.md): what shortened an agent's start and reduced its memory.
- [The local cluster](local-cluster.md): a SOCKS5 proxy simulates the links, so no test needs root.
- [Statements of a migration](migration-statements.md): a list of accepted statements, and blocks that run only at the head office.
- [Constraint names](migration-constraint-names.md): each office uses the head office's names.
- [Active settings](active-settings.md): the server is asked for what it has loaded.
- [Expiring a partition](partition-expiry.md): a growing set of keys replaces the tombstones, and late edits are saved outside the lock.
- [Packed tombstones](packed-tombstones.md): 4 to 32 bytes a key in an experiment, and why they were not built.
- [Adding and removing tables](table-add-and-remove.md): a removal drains the table, and rows are published only with a proof.
- [The upgrade to format 3](upgrade-format-3.md): why a fix in SQL needs a new format.
- [State of earlier releases](state-of-earlier-releases.md): what the upgrade can repair.
- [Concurrent indexes](concurrent-indexes.md): the head office builds before the migration, and the other offices after it.
- [One-way tables](one-way-tables.md): a change is judged by the list of writers of its schema version.
- [Direct DDL of migration tools](migration-tool-ddl.md): why the head office refuses it.
- [Retired and uninstalled offices](uninstall-and-retired-wait.md): what `wait` and the agent do there.

## Measurements and reviews

- [Where the time goes](where-the-time-goes.md): the main job on 40 and 250 hosts, beside its limit.
- [Baseline](baseline.md): the first version that ran the 40-office demo.
- [Full scale](full-scale.md): the roofline and the runs of a catch-up on 40 hosts.
- [Layers and code size](code-size.md): a test enforces the layers, and a search for redundancy found little.
- [Simulation](simulation.md): it runs the production classes over fake storage, which one contract compares with PostgreSQL.
- [Fault testing](fault-testing.md): the design of the independent checker, and what its runs found.
- [Engine review](engine-review.md): faults in capture, shipping, apply and snapshot transfers.
- [Operations review](operations-review.md): faults in migrations, constraints and verification.
- [Speed review](speed-review.md): faults that the asynchronous log and pipelining had introduced.
- [Unflushed state](unflushed-state.md): reports that a crash could have made untrue.
- [Release 0.5.0](release-0.5.0.md): why CI had failed, what the changes cost, and what their testers found.
- [The upgrade to format 5](upgrade-format-5.md): what a build had broken while it still called itself format 4.
- [Final check of 0.4.0](final-check-0.4.0.md): histories with all features, and what did not run.
- [Final review of 0.1.0](final-review.md): faults in that release's last changes.
- [History checks in the simulation](history-simulation.md): what running them there found.
- [Earlier figures](earlier-figures.md): the measurements of 0.2.0 and 0.3.0, with 40 offices and against native replication.
- [The cost of the fixes](cost-of-fixes.md): 0.4.0 against 0.3.0.
- [Test time](test-time.md): what made the suite slow, and two causes of flaky tests.
- [Intermittent tests](intermittent-tests.md): the races that a review of the tests found, and what it read without a finding.

## Bugs

An ID names the class: L for lost data, S for security, C for crashes and stops, W for wrong answers, T for stalls and X for tests. The IDs of 0.5.0 have H for lost edits,
J for rejected rows, Q for migrations, E for stops, V for wrong answers, Y for limits of scale, and N for later finds.

- [L1](bug-L1-provisional-eviction.md): an insert destroyed a provisionally evicted row.
- [L2](bug-L2-internal-writes.md): Rowship's own writes fired replica triggers.
- [L3](bug-L3-row-type-layout.md): a table exchange corrupted stored values of the table's row type.
- [L4](bug-L4-nested-order.md): a trigger's changes arrived before the statement that fired it.
- [L5](bug-L5-token-deletes-row.md): a token call deleted a row that the head office had not received.
- [L6](bug-L6-trigger-takes-token.md): an insert whose trigger deleted the row took the token.
- [L7](bug-L7-sequence-ranges.md): sequences gave two offices the same key.
- [L8](bug-L8-keys-after-restore.md): keys repeated after a restore.
- [L9](bug-L9-users-settings.md): users' expressions ran under another DateStyle or search path.
- [L10](bug-L10-dropped-loser-values.md): DROP COLUMN destroyed the values of open losers.
- [L11](bug-L11-bulk-resolution.md): the console's bulk resolution overwrote later edits.
- [L12](bug-L12-unlogged-replaced-rows.md): a resolution replaced rows that no log kept.
- [L13](bug-L13-unshipped-edits.md): checks passed while saved edits existed at only one office.
- [L14](bug-L14-recovery-discards.md): `office recover` discarded relayed changes and resolutions.
- [L15](bug-L15-incomplete-handover.md): a retired office handed over too little, or too much.
- [L16](bug-L16-unsafe-repairs.md): repairs spread damage or reverted edits, and a snapshot omitted commits.
- [L17](bug-L17-subscription-trigger.md): a write by a subscription's trigger never replicated.
- [L18](bug-L18-migration-reads-missing-rows.md): a migration copied no rows at an office that awaited a snapshot.
- [L19](bug-L19-second-writers.md): a key had two writers after a restore, a retirement or a reuse.
- [L20](bug-L20-history-without-samples.md): a memory rollback lost edits, and a restore made false conflicts.
- [L21](bug-L21-migration-differs-by-office.md): a migration acted differently at each office.
- [L21](bug-L21-text-casts.md): a user's cast or a text form changed a value at other offices.
- [L22](bug-L22-extension-table.md): a dump lost the saved rows of an extension's table.
- [L23](bug-L23-adopted-row-loses.md): an adopted row lost to a change that must lose.
- [L24](bug-L24-call-shares-transaction.md): a token call left its last transaction open.
- [L25](bug-L25-stale-plan-constant.md): a COPY that waited for DDL left a stale answer in its session's plans.
- [L26](bug-L26-tombstone-beside-row.md): a dump that spanned a table exchange restored rows beside their tombstones.
- [L27](bug-L27-dump-during-rewrite.md): a dump that started during a rewriting migration had an empty table.
- [L28](bug-L28-restored-prepared-transaction.md): a prepared transaction in a restored backup was applied twice.
- [L29](bug-L29-snapshot-before-table-token.md): a snapshot from before the upgrade ignored the table token.
- [L30](bug-L30-skipped-return.md): a replica trigger destroyed a returning row.
- [L40](bug-L40-empty-token-cascade.md): a token call without a write deleted local rows.
- [L50](bug-L50-cascade-from-earlier-head.md): an office got the cascade triggers of 0.2.0 from its head office.
- [L100](bug-L100-adopted-replaced-row.md): the row that an adopted resolution had replaced was in no view.
- [L140](bug-L140-joined-backlog-exchange.md): a table exchange lost changes of a restored dump's backlog.
- [L101](bug-L101-repeated-table-add.md): a backup from before `table add` reverted rows at all offices.
- [L102](bug-L102-restore-before-table-remove.md): a backup from before `table remove` does not get that table's later edits.
- [C280](bug-C280-table-add-behind-snapshot.md): a restored hub's `table add` waited for its connected parent indefinitely.
- [L165](bug-L165-retired-edit-of-removed-table.md): a retired office's late edits of a removed table were dropped.
- [S1](bug-S1-join-text.md): `join` ran users' text as SQL.
- [S2](bug-S2-code-as-the-agent.md): an ordinary role ran code as the agent's role.
- [S3](bug-S3-guard-escalation.md): the agent's role, and so any table's owner, became a superuser.
- [S4](bug-S4-invalid-token-key.md): a token request with a null key stopped the other offices.
- [S5](bug-S5-deferred-replaced-rows.md): any role could forge the conflict log, and a large row stopped the agent.
- [S6](bug-S6-lost-privileges.md): a first copy, `join` or the fix script lost row security or a privilege.
- [S7](bug-S7-disclosed-values.md): the status views and a token error disclosed values and keys.
- [S8](bug-S8-any-role-blocks-the-agent.md): any role could block the agent, or skip guarded triggers.
- [S9](bug-S9-erasure.md): the erasure runbook left the data.
- [C1](bug-C1-unbounded-reads.md): reads without a byte limit exhausted the heap at each start.
- [C2](bug-C2-sort-memory.md): capture's sort exhausted the heap at each start.
- [C3](bug-C3-migrations-that-fail-elsewhere.md): the head office accepted migrations that no other office could run.
- [C4](bug-C4-endless-exchange.md): a first copy or an exchange never ended.
- [C5](bug-C5-rows-that-block.md): one valid row blocked a channel, or all constraint checks.
- [C6](bug-C6-lost-migration.md): a migration did not arrive while an office was invited or ran 0.1.0.
- [C7](bug-C7-certificate-clock.md): one start with a wrong clock disconnected the head office.
- [C7](bug-C7-outdated-tree.md): a restored, recovered or moved office never reconnected.
- [C8](bug-C8-false-halts-and-restarts.md): a false clone, and restarts beside `NOTIFY`.
- [C8](bug-C8-lock-timeout-exit.md): the agent exited if DDL started while it built a snapshot.
- [C8](bug-C8-outbox-recovery.md): faults during a slot's replacement hung or halted the agent.
- [C8](bug-C8-locked-table-at-start.md): an agent that started during a table lock opened no link.
- [C9](bug-C9-set-aside.md): `conflict set-aside` failed or removed valid rows (open if the origin refuses too).
- [C10](bug-C10-long-history.md): no office could join after 4 MB of migrations.
- [C80](bug-C80-offline-row-violates-migration.md): an offline office's row violates a new constraint.
- [W210](bug-W210-refused-words.md): three checks refused harmless migrations that 0.2.0 accepts.
- [C111](bug-C111-attached-identity.md): an attached partition with an identity blocked newer servers.
- [C110](bug-C110-version-dependent-schema-text.md): equal schemas differed across PostgreSQL versions.
- [C11](bug-C11-broken-token-condition.md): a migration could break a token_condition.
- [C12](bug-C12-control-queue.md): control messages accumulated during a handshake.
- [C12](bug-C12-damaged-chunk.md): a damaged chunk stopped its channel at each office.
- [C13](bug-C13-restricted-search-path.md): a migration of an older PostgreSQL blocked offices with version 17.
- [C14](bug-C14-unseen-disks.md): a merge filled a disk that the agent did not measure.
- [C15](bug-C15-database-properties.md): after the restore of a dump, the next migration blocked.
- [C16](bug-C16-keep-database-password.md): `join --keep-database` locked out the running agent.
- [C18](bug-C18-trigger-condition-operator.md): a replica trigger's `WHEN` clause stopped the upgrade.
- [C19](bug-C19-trigger-pair.md): an evicted row never returned beside two trigger functions.
- [C26](bug-C26-edits-after-revocation.md): an edit after a revocation could stop its office's channel.
- [C30](bug-C30-frozen-xmin.md): migrations failed after 2^31 transactions.
- [C31](bug-C31-expired-tree-row.md): a saved row of `tree.json` outlived its change.
- [C50](bug-C50-script-parts.md): the head office accepted a script that no other office could parse.
- [C100](bug-C100-unprivileged-functions.md): replication stopped once a superuser's functions had another owner.
- [C101](bug-C101-adoption-of-added-tables.md): `join --adopt` never ended in a network that had added a table.
- [C102](bug-C102-head-older-than-children.md): a head office whose whole disk is older than all its children admits none.
- [C32](bug-C32-upgrade-under-load.md): the upgrade never ended beside overlapping transactions.
- [C200](bug-C200-first-copy-before-invitation.md): a new office stopped for good after a first copy from before its invitation.
- [W201](bug-W201-doctor-at-halted-office.md): `doctor` exited with 0 at a halted office.
- [S202](bug-S202-lost-retirement.md): a restored or rebuilt parent admitted a retired office as active.
- [C150](bug-C150-agent-exit-beside-upgrade.md): an agent exited if it started during `rowship upgrade`.
- [X150](bug-X150-conflict-column.md): the changelog omitted a new column of `rowship.conflict`.
- [C33](bug-C33-upgrade-of-restored-dump.md): a restored dump of 0.2.0 could not be upgraded.
- [C130](bug-C130-operator-class-collision.md): a collision under another type's operator class blocked both channels.
- [C250](bug-C250-failed-transfers.md): a failed token transfer was reported as a lock, and blocked other revocations.
- [W1](bug-W1-trigger-reads-stale-row.md): a replica trigger read stale rows.
- [W2](bug-W2-merge-hides-row.md): a merge in place hid an existing row from writers.
- [W3](bug-W3-false-receipts.md): receipts confirmed what the destination lacked, and denied what it had.
- [W4](bug-W4-reads-before-first-copy.md): readers saw empty tables before a first copy.
- [W4](bug-W4-standby-reader.md): a standby's transaction saw two states across a table exchange.
- [W5](bug-W5-holder-replaces-row.md): a holder could not delete and insert its key in one statement.
- [W5](bug-W5-refused-statements.md): valid statements were refused.
- [W6](bug-W6-resolutions.md): a resolution did not do what it reported.
- [W7](bug-W7-false-and-missing-reports.md): false conflicts, and orphans that were not reported.
- [W8](bug-W8-collision-winner.md): an invitation or a token call changed a collision's winner.
- [W9](bug-W9-commit-order-after-restore.md): commit order broke after a restore.
- [W10](bug-W10-missed-and-false-faults.md): `verify`, `status` and `doctor` missed faults, and reported false ones.
- [W11](bug-W11-holds.md): a hold did not hold its tokens.
- [W12](bug-W12-lastval.md): lastval() returned a counter's offset.
- [W13](bug-W13-console-previews.md): the console showed false previews, values and causes.
- [W14](bug-W14-standby-dump.md): outbox truncation cancelled a dump on a standby.
- [W14](bug-W14-decoded-filler-row.md): a logical slot decoded a filler row.
- [W14](bug-W14-uninstall-tablespace.md): `uninstall` in a copy revoked the live agent's tablespace privilege.
- [W14](bug-W14-unflagged-constraints.md): three kinds of constraint needed no `--allow-constraints`.
- [W14](bug-W14-existing-subscriber.md): `table add` stops a subscriber that lacks the stamp columns.
- [W15](bug-W15-flyway-repeatable.md): the Flyway recipe recorded a repeatable migration that ran nowhere.
- [W16](bug-W16-receipt-of-format-1.md): a head office with 0.1.0 confirmed no receipt of a depot.
- [W17](bug-W17-setval-outside-range.md): Django's `loaddata` fails on a key's sequence.
- [W18](bug-W18-renumbered-composite-key.md): set-up and the upgrade renumbered each office's own invoices.
- [W19](bug-W19-array-nulls.md): each delete failed under `array_nulls = off`.
- [W26](bug-W26-late-retired-holder.md): a late row kept its retired holder.
- [W30](bug-W30-moved-row.md): an old snapshot missed a row that a migration had moved.
- [W35](bug-W35-reference-after-restore.md): after a restore, a reference to an existing key was refused.
- [W37](bug-W37-conflicts-after-first-copy.md): applications saw no conflicts after a first copy.
- [W38](bug-W38-delete-order-in-one-statement.md): a statement's delete shipped after the write that reused its value.
- [W39](bug-W39-scans-taken-for-reads.md): a migration was refused for an index build or a foreign key check.
- [W40](bug-W40-copied-check.md): `LIKE` copied a planner check.
- [W41](bug-W41-deallocate-all.md): a migration with `DEALLOCATE ALL` failed.
- [W111](bug-W111-published-conflicts.md): migrations did not convert replicated conflict entries.
- [W110](bug-W110-boolean-settings.md): `SET rowship.backfill = true` was ignored.
- [W36](bug-W36-adopted-resolution.md): an adopted resolution claimed a write that had lost.
- [W50](bug-W50-date-default-beside-comment.md): a constant date was refused as a default.
- [W51](bug-W51-temporary-table-name.md): a temporary table's name made valid writes fail.
- [W52](bug-W52-sequence-increment.md): a migration's sequence increment took effect one call late.
- [W71](bug-W71-moved-replaced-row.md): a conflict whose token had moved showed no replaced row.
- [W130](bug-W130-replay-hides-row.md): a replayed transaction hid an existing row from a writer.
- [W131](bug-W131-skipped-resolution.md): a resolution or merge did not store what it said.
- [W100](bug-W100-uninstall-dry-run.md): `uninstall --dry-run` passed where the real run failed.
- [W101](bug-W101-nested-xml-comparison.md): `verify` reported equal XML values as different from those of a 0.2.0 office.
- [W140](bug-W140-damaged-segment.md): a damaged segment gave other offices a wrong value, or stopped its channel (C12).
- [W141](bug-W141-conflicts-across-exchange.md): a reader that spanned a table exchange missed conflicts.
- [W102](bug-W102-late-edit-order.md): a retired office's delete outranked the row that the same statement wrote.
- [W103](bug-W103-sequence-beside-default.md): Hibernate's sequence got no range if the key had a default.
- [W104](bug-W104-uninstall-resets-sequences.md): `uninstall` and `table remove` set sequences back.
- [W142](bug-W142-copied-standby-check.md): `LIKE` copied the standby guard, which blocked `uninstall`.
- [W160](bug-W160-unnamed-key-trigger.md): the cause of a blocked channel omitted a trigger that modifies the key.
- [W220](bug-W220-mixed-type-foreign-key.md): a foreign key between different types gave false orphans, in quadratic time.
- [T1](bug-T1-quadratic-collisions.md): collisions took quadratic time.
- [T2](bug-T2-migration-waits.md): a migration waited 5 minutes for changes that could not arrive.
- [T3](bug-T3-subtransaction-spills.md): an import with savepoints stopped capture on PostgreSQL 15.
- [T4](bug-T4-merge-in-place.md): writers wait for a merge in place. It is still open.
- [T4](bug-T4-deferred-trigger-stalls-capture.md): a deferred replica trigger stopped capture.
- [T4](bug-T4-batch-order-deadlock.md): a deadlock through the order of apply's batches.
- [T4](bug-T4-paused-agent.md): a paused agent kept its row locks.
- [T5](bug-T5-table-token-starvation.md): overlapping inserts kept the table token.
- [T6](bug-T6-clock-step-waits.md): calls outlasted their timeout after a backward clock step.
- [T7](bug-T7-slow-snapshot.md): one neighbor's slow snapshot stopped another's traffic.
- [T7](bug-T7-outdated-snapshot.md): a resumed snapshot was followed by a second one.
- [T8](bug-T8-recent-log-limit.md): a delivered large transaction stayed in the log.
- [T8](bug-T8-retired-office-log.md): a retired office deleted none of its log.
- [T9](bug-T9-inserts-behind-table-token.md): a waiting table token slowed its holder's inserts to two a second.
- [T110](bug-T110-sequence-checks.md): a migration's sequence checks locked or examined other tables.
- [T70](bug-T70-dropped-trigger.md): a dropped replica trigger kept its table on the slow path.
- [X1](bug-X1-port-reservation.md): a local cluster failed with "Address already in use".
- [X2](bug-X2-fault-test-blind-spots.md): the fault test passed while L1 lost rows.
- [X3](bug-X3-contradictions.md): the documents contradicted each other.
- [X5](bug-X5-key-under-view.md): `table add` printed a statement that fails under a view.
- [X160](bug-X160-migration-test-dependencies.md): two migration tests depended on timing and on test order.
- [X161](bug-X161-first-logged-cause.md): a test awaited a cause that the log need not have.
- [X230](bug-X230-test-races.md): integration tests acted before their preconditions held.
- [W231](bug-W231-verify-cached-topology.md): `verify` omitted an office whose membership had just arrived.
- [L260](bug-L260-cascade-along-another-key.md): a cascade trigger followed another foreign key, and queried the catalog for each row (T260).
- [W300](bug-W300-wait-cached-topology.md): `wait` passed without an office whose membership had just arrived.
- [W260](bug-W260-unrelated-sequences.md): sequences that feed no key got an office's range.
- [W261](bug-W261-refused-in-set-up.md): three valid inputs failed, unlike in 0.2.0.
- [X240](bug-X240-test-races.md): races in the integration tests from M to Z.
- [L270](bug-L270-superseded-eviction.md): `office adopt` brought back an evicted row that was deleted.
- [T300](bug-T300-report-after-outage.md): `uninstall` refused although `wait` had passed.
- [S301](bug-S301-failed-tree-write.md): a failed write of `tree.json` was not repeated.
- [T301](bug-T301-lost-set-aside-request.md): `conflict set-aside` waits for a lost request.
- [T302](bug-T302-passed-unique-values.md): backlogs that pass unique values between offices are slow (partly open).
- [C300](bug-C300-set-aside-lock-timeout.md): `conflict set-aside` failed at its first lock timeout.
- [W320](bug-W320-insert-during-resolution.md): a resolution deletes a row that is inserted during the call.
- [W321](bug-W321-late-token-release.md): a retired office's token release becomes a conflict.
- [S300](bug-S300-links-of-replaced-authority.md): links of a replaced authority stayed open.
- [W301](bug-W301-status-at-retired-office.md): `status` and `doctor` passed at a retired office.
- [W302](bug-W302-local-identity-restarts.md): set-up restarted a local identity's sequence.
- [W271](bug-W271-orphan-key-change.md): a key change before the queued check hid an orphan, and the first fix scanned tables (T271).
- [W272](bug-W272-local-parent.md): an orphan stayed open after its local parent was inserted.
- [W273](bug-W273-old-primary.md): the agent stayed on an old primary after a promotion.
- [C274](bug-C274-password-before-rebuild.md): a base backup from before a rebuild refuses the agent's password.
- [W275](bug-W275-dump-with-orphan.md): a dump with an orphan restores without its foreign key.
- [L310](bug-L310-reserved-keys.md): a block of keys that was reserved after a restore repeats earlier keys.
- [W310](bug-W310-snapshot-before-rewrite.md): an older snapshot saw a rewritten table as empty.
- [W311](bug-W311-force-edit-reset.md): a resolution turned `rowship.force_edit` off.
- [W312](bug-W312-stale-currval.md): `currval` returns an earlier key.
- [C260](bug-C260-local-foreign-key.md): a local foreign key fails while the default partition is emptied.
- [S290](bug-S290-move-undoes-retirement.md): a restored head office's move undid a retirement.
- [S291](bug-S291-tree-file-lacks-refusal.md): `tree.json` lacked a retirement or its refusal of late edits.
- [L20](bug-L20-late-proof.md): false conflicts after a restore, although a neighbor has the log.
- [T280](bug-T280-table-add-after-reboot.md): a `table add` waits for an offline sibling or former parent.
- [T5](bug-T5-reboot-with-offline-depot.md): a rebooted hub's tokens waited for an offline depot.
- [Comparison during a migration](bug-comparison-during-migration.md): anti-entropy read the new columns through an old snapshot.
- [One port for two listeners](join-port-collision.md): a new office never connected.
- [C346](bug-C346-false-disputes.md): disputes and false conflicts without a rollback.
- [L20](bug-L20-compound-faults.md): a rollback beside moves or several restores, the markers that find it, and what remains open.
- [E1](bug-E1-false-clone.md): a stall halted a depot as "another copy".
- [E3 (C401)](bug-E3-promotion-waits-for-dead-office.md): a promotion waited for a destroyed office.
- [E5](bug-E5-offline-office-suspends-tokens.md): one offline office suspended other offices' tokens.
- [E7, N2](bug-E7-open-invitation.md): an open invitation counted as an old release.
- [H11](bug-H11-trigger-sequence.md): a migration's trigger drew equal keys at each office.
- [H13](bug-H13-copy-of-old-backup.md): a staging copy of an older release's backup deleted production rows.
- [H15 and H16](bug-H15-H16-replaced-head-office.md): a replaced head office kept acting as one.
- [H17](bug-H17-successive-late-edits.md): successive late edits of one row became false conflicts.
- [H18](bug-H18-volume-rollback.md): a rolled-back volume resumed its tokens.
- [H2 and H3](bug-H2-H3-stale-revocations.md): the head office revoked tokens on stale rows.
- [H3](bug-H3-second-retirement.md): a second retirement restored the losers of the first.
- [H4](bug-H4-edits-behind-unshipped-migration.md): late edits behind an unshipped migration.
- [H5](bug-H5-cascading-resolution.md): keeping all losers deleted rows that were saved after the conflict.
- [H6 and H7](bug-H6-H7-second-database.md): an office's second database kept its authority.
- [H8](bug-H8-writes-during-restore.md): edits during `pg_restore` never replicated.
- [H9](bug-H9-relayed-late-edits.md): a restored hub relayed a retired office's edits at their full rank.
- [J1 to J9](bug-J1-set-aside-undoes-edits.md): a set-aside undid valid edits, deleted rows and made false conflicts.
- [N1](bug-N1-concurrent-refresh.md): a concurrent refresh was refused at a head office with a replicated migration history.
- [N3](bug-N3-inexact-built-in-types.md): a `jsonpath` changed its meaning at other offices, and some values blocked their origin.
- [N4](bug-N4-regconfig-under-trigger.md): a `regconfig` value blocked replication under a replica trigger.
- [Q1](bug-Q1-reassign-owned-in-block.md): a block lost its `REASSIGN OWNED`, so its `DROP OWNED` dropped a column.
- [Q2](bug-Q2-replaced-function.md): replacing a generated column's function made copies differ.
- [Q3](bug-Q3-narrowing-before-widening.md): a narrowing before a widening made copies differ.
- [Q4](bug-Q4-skipped-obstacles.md): a call or a quoted name skipped the obstacle checks.
- [Q5](bug-Q5-setval.md): `setval` survived a dry run, or acted only at the head office.
- [Q6](bug-Q6-script-settings.md): a script changed the agent's session.
- [Q7](bug-Q7-seed-rows.md): a migration's rows were multiplied by `table add`, or missing after a join.
- [Y3](bug-Y3-constraint-monitor-pause.md): the constraint monitor paused without a limit.
- [N7](bug-N7-three-key-changes.md): offices listed different open conflicts after three key changes.
- [N8](bug-N8-disputed-edit-listed-twice.md): two offices published one disputed edit, so it was listed twice.
- [E5](bug-E5-restored-link-record.md): a restored hub trusted a restored `links.json`.
- [H10](bug-H10-table-removal.md): around `table remove`, a table was emptied, revived or left stale.
- [H12 and Y11](bug-H12-stale-delete.md): a stale delete or partial save overwrote a winner, and old conflicts slowed updates.
- [H14](bug-H14-update-cascade.md): an eviction ran a cascade by `UPDATE` or dynamic SQL.
- [H19](bug-H19-named-triggers-and-erasure.md): an unlogged row of a named trigger, and a protected row's loser after an erasure.
- [H7](bug-H7-unfenced-old-primary.md): a reachable old primary was not fenced.
- [H9](bug-H9-restored-late-edit.md): a retired office's later edits of protected rows won.
- [H9](bug-H9-set-aside-undoes-edits.md): setting a late edit aside undid valid edits.
- [K51](bug-K51-long-timeouts.md): waits with a timeout above 2 minutes (partly open).
- [N10](bug-N10-renewal-looks-like-a-copy.md): a standby's promotion halted the office after a certificate renewal.
- [N11](bug-N11-shaped-link-never-thin.md): a link behind a traffic shaper never got the encodings for thin links.
- [N20](bug-N20-eviction-skips-replica-trigger.md): a migration's eviction skipped replica triggers.
- [N21](bug-N21-text-search-configuration.md): a changed text search configuration made a generated column differ.
- [N22](bug-N22-seed-rows-after-partial-delete.md): a delete of one seed row disabled the refusal of `table add`.
- [N23](bug-N23-view-of-violating-row.md): a materialized view over a violating row blocked the migration.
- [N24](bug-N24-not-null-of-replica-identity.md): `conflict set-aside` failed for a null in a replica identity.
- [N25](bug-N25-local-key-to-violating-row.md): a local table's new foreign key defeated the handling of violating rows.
- [N26](bug-N26-migration-republishes-row.md): a migration publishes a violating row's insert again.
- [N27, N28](bug-N27-N28-return-needs-relaxed-check.md): an evicted row's return that needs a relaxed check was late, or never happened.
- [N5](bug-N5-lastval-after-next-key.md): `lastval()` failed after `next_key()`.
- [N9](bug-N9-partial-office-keeps-other-channels.md): a partial office kept other offices' segments while the head office was down.
- [V1](bug-V1-trigger-after-failover.md): after a failover, a replica trigger missed changes.
- [V2](bug-V2-old-backup.md): an old backup's last edits became false conflicts.
- [V4](bug-V4-links-and-earlier-orphans.md): a deleted link returned, and offices disagreed on old orphans.
- [V5](bug-V5-superuser-before-first-copy.md): a superuser counts no rows before a first copy (open).
- [V7](bug-V7-forced-row-security.md): keeping a loser failed under forced row security.
- [Y1](bug-Y1-recovery-fills-disk.md): crash recovery filled the disk after a repeated exchange.
- [Y2](bug-Y2-rows-edited-in-turns.md): replay was quadratic if offices edited the same rows in turns.
- [Y4](bug-Y4-snapshot-causes.md): the time that snapshot transfers lost under faults.
- [Y6](bug-Y6-slow-comparisons.md): `wait` failed for 12 minutes, and blamed healthy offices.
- [Y7](bug-Y7-tokens-behind-backlogs.md): token requests timed out behind other offices' backlogs.
- [Y8](bug-Y8-known-conflicts.md): a snapshot transfer sent the whole conflict log again.
- [Y9](bug-Y9-many-partitions.md): a catch-up filled the lock table.
- [N29](bug-N29-trigger-refuses-eviction.md): a replica trigger that refuses a migration's eviction blocks it (open).
