package org.rowship.simulation;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowEdit;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.RetryException;
import org.rowship.replication.apply.ApplyFailure;
import org.rowship.replication.apply.ApplyScheduler;
import org.rowship.replication.apply.ChangeDeferrer;
import org.rowship.replication.apply.ScheduledBatch;
import org.rowship.replication.snapshot.TransferContext;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.SegmentLog;

/**
 * Runs the batches of the production {@link ApplyScheduler}, as workers that end in a random order.
 */
final class FakeApplier {
  private final Server server;
  private final Environment environment;
  private final TransferContext context;
  private final ApplyScheduler scheduler;

  private final Set<Integer> blockedChannels = new HashSet<>();

  /** In starting order. */
  private final List<RunningBatch> runningBatches = new ArrayList<>();

  private static final class RunningBatch {
    final ScheduledBatch scheduled;
    final List<Change> changes;
    boolean hasFailedPredecessor;

    RunningBatch(ScheduledBatch scheduled, List<Change> changes) {
      this.scheduled = scheduled;
      this.changes = changes;
    }
  }

  FakeApplier(Server server, TransferContext context) {
    this.server = server;
    this.context = context;
    environment = server.environment;
    scheduler =
        new ApplyScheduler(
            environment.random().nextInt(2, 5),
            (next, applied) ->
                blockedChannels.contains(next.getChannel()) ? "a simulated gate" : null,
            context.ticker().read());
  }

  /** Stops a channel as a token transfer or a migration can, so that the others overtake it. */
  void blockChannel(int channel) {
    blockedChannels.add(channel);
  }

  boolean isBlocked(int channel) {
    return blockedChannels.contains(channel);
  }

  void unblockChannels() {
    blockedChannels.clear();
  }

  boolean isIdle() {
    return runningBatches.isEmpty();
  }

  void startBatches() throws SQLException {
    SegmentLog log = context.log();
    for (int channel : new TreeSet<>(log.getChannelEnds().keySet())) {
      if (!scheduler.hasChannel(channel)) {
        scheduler.addChannel(
            new ChannelCursor(
                log, channel, context.marks().get(context.officeId()).getPosition(channel)),
            ChangeDeferrer.NONE);
      }
    }
    VersionVector applied = context.applied().get();
    if (environment.hasFault(Fault.SKIP_DUPLICATE_CHECK)) {
      applied = applied.filterOffice(context.officeId());
    }
    List<ScheduledBatch> batches = new ArrayList<>();
    scheduler.scheduleBatches(applied, context.ticker().read(), batches::add);
    for (ScheduledBatch batch : batches) {
      VersionVector.Builder known = applied.toBuilder();
      for (RunningBatch predecessor : runningBatches) {
        known.add(predecessor.scheduled.collectVersionVector());
        if (predecessor.scheduled.sharesChannel(batch)) {
          environment.trace().recordEvent(Trace.Event.PARALLEL_BATCHES_IN_CHANNEL);
        }
      }
      runningBatches.add(new RunningBatch(batch, batch.readChanges(log.getStore(), known.build())));
    }
    context.marks().set(context.officeId(), scheduler.getMark());
  }

  /** Commits or rolls back one batch, and returns whether there was one. */
  boolean endBatch() {
    if (isIdle()) {
      return false;
    }
    RunningBatch batch =
        environment.pickItem(
            runningBatches.stream().filter(candidate -> !hasPredecessor(candidate)).toList());
    runningBatches.remove(batch);
    ApplyFailure failure = null;
    if (batch.hasFailedPredecessor
        || batch.changes.stream().map(Change::key).anyMatch(server::isLocked)
        || environment.isOneIn(10)) {
      failure =
          new ApplyFailure(
              environment.pickItem(List.of(ApplyFailure.Kind.values())),
              new RetryException("a simulated rollback"));
      runningBatches.forEach(
          successor ->
              successor.hasFailedPredecessor |= successor.scheduled.sharesChannel(batch.scheduled));
      environment.trace().recordEvent(Trace.Event.BATCH_ROLLED_BACK);
    } else {
      commitBatch(batch);
    }
    scheduler.recordResult(batch.scheduled, failure, context.ticker().read());
    return true;
  }

  private boolean hasPredecessor(RunningBatch batch) {
    return runningBatches.subList(0, runningBatches.indexOf(batch)).stream()
        .anyMatch(earlier -> earlier.scheduled.sharesChannel(batch.scheduled));
  }

  private void commitBatch(RunningBatch batch) {
    environment.history().checkExactlyOnce(server.getDisk(), batch.changes);
    RowWriter writer = new RowWriter(server);
    RowEdit.groupByRow(batch.changes).forEach(writer::applyEdit);
    VersionVector addition = batch.scheduled.collectVersionVector();
    writer.commitRows(
        batch.changes.stream().map(Change::id).toList(), addition, VersionVector.EMPTY);
    context.applied().add(addition);
  }
}
