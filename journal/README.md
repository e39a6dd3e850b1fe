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

## Apply and snapshot transfers

- [Locks in apply](apply-locks.md): apply queues for row locks under a monitor, and is the victim of every deadlock.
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
- [Server settings](server-settings.md): set-up sizes the buffers and the write-ahead log for a catch-up.

## Conflicts and tokens

- [Version numbers](version-numbers.md): an edit claims the next number and names its base, and the parent confirms it.
- [Constraints](constraints.md): a table holds colliding rows greedily by rank, and evicted rows can return.
- [Destroyed changes](destroyed-changes.md): a probe of all offices, not a timeout, decides that a base is lost.
- [Conflict cost](conflict-cost.md): where the time to store a conflict went, and which savings were kept.
- [Resolutions](resolutions.md): a resolution logs what it replaces, and a rejected row is set aside as an ordinary conflict.
- [Merge functions](merge-functions.md): the head office merges in batches, and saves ordinary edits.
- [Edit tokens](tokens.md): safety is in the row, and messages provide only liveness.
- [Token transfers](token-transfers.md): a transfer waits for its base, and does not rank as an edit.
- [Table tokens](table-tokens.md): one call acquires a table's tokens in windows of keys.

## Comparison and recovery

- [Verification](verify.md): bucket hashes leave out the rows in transit, so copies compare under live traffic.
- [Anti-entropy](anti-entropy.md): neighbors compare key ranges in short MVCC snapshots, and deliver lost changes.
- [Rollback detection](rollback-detection.md): neighbors compare histories on each connection, and a clone or a rollback halts.
- [Retirement and adoption](retirement-and-adoption.md): a change's rank is fixed when it enters the network.

## Set-up and operations

- [Set-up](set-up.md): one run lists every obstacle with its fix, and `join` fetches the current schema.
- [Database roles](database-roles.md): the agent is no superuser, because it runs the code of tables' owners.
- [Enrolment](enrolment.md): an invitation is a single-use certificate with its own key.
- [Schema changes](schema-changes.md): migrations travel as control messages, and earlier changes are converted on arrival.
- [Migration cost and waits](migration-cost-and-waits.md): a migration visits only its own tables, and cannot deadlock with a snapshot.
- [Upgrades](upgrade.md): one set of scripts installs and upgrades, and two releases replicate with each other.
- [Status and wait](status-and-wait.md): requests spread over the tree, and reports hold only durations.
- [The console in an incident](console.md): a value that cannot be measured is null at its source.
- [Packaging](packaging.md): a launcher sets the JVM's options and uses a class-data archive.
- [Start-up](startup.md): what shortened an agent's start and reduced its memory.
- [The local cluster](local-cluster.md): a SOCKS5 proxy simulates the links, so no test needs root.

## Measurements and reviews

- [Baseline](baseline.md): the first version that ran the 40-office demo.
- [Full scale](full-scale.md): the roofline and the runs of a catch-up on 40 hosts.
- [Layers and code size](code-size.md): a test enforces the layers, and a search for redundancy found little.
- [Simulation](simulation.md): it runs the production classes over fake storage, which one contract compares with PostgreSQL.
- [Fault testing](fault-testing.md): the design of the independent checker, and what its runs found.
- [Engine review](engine-review.md): faults in capture, shipping, apply and snapshot transfers.
- [Operations review](operations-review.md): faults in migrations, constraints and verification.
- [Speed review](speed-review.md): faults that the asynchronous log and pipelining had introduced.
- [Unflushed state](unflushed-state.md): reports that a crash could have made untrue.
- [Final review of 0.1.0](final-review.md): faults in that release's last changes.
