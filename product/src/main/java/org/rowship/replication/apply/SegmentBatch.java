package org.rowship.replication.apply;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.CausalOrder;
import org.rowship.core.change.Change;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentStore;
import org.rowship.storage.log.TransactionProgress;
import org.rowship.storage.store.Arrival;
import org.rowship.storage.store.CommitLock;

/**
 * Decodes the segments of a {@link ScheduledBatch} and passes them to the {@link ApplyPipeline}.
 */
final class SegmentBatch implements ApplyJob {
  private static final Arrival NO_ARRIVAL = new Arrival(0, 0);

  private final SegmentStore store;
  private final LockTable lockTable;
  private final ScheduledBatch scheduled;
  private final BatchOrder order;

  /** What is applied or in an earlier batch. A segment can overlap it. */
  private final VersionVector alreadyKnown;

  private final VersionVector versionVector;
  private final Map<Integer, Arrival> arrivals = new HashMap<>();
  private volatile @Nullable TransactionProgress progress;

  SegmentBatch(
      SegmentStore store,
      LockTable lockTable,
      ScheduledBatch scheduled,
      VersionVector applied,
      List<SegmentBatch> predecessors) {
    this.store = store;
    this.lockTable = lockTable;
    this.scheduled = scheduled;
    order = new BatchOrder(scheduled, predecessors.stream().map(batch -> batch.order).toList());
    VersionVector.Builder known = applied.toBuilder();
    predecessors.forEach(predecessor -> known.add(predecessor.versionVector));
    alreadyKnown = known.build();
    for (LogEntry entry : scheduled.getEntries()) {
      arrivals.put(
          entry.segment().getChannel(), new Arrival(entry.sourceId(), entry.end().position()));
    }
    versionVector = scheduled.collectVersionVector();
  }

  boolean isStreamed() {
    return scheduled.isStreamed();
  }

  /** Returns null unless a streamed segment is being applied. */
  @Nullable TransactionProgress getProgress() {
    return progress;
  }

  void releaseSuccessors(boolean hasCommitted) {
    order.releaseSuccessors(hasCommitted);
  }

  @Override
  public VersionVector getVersionVector() {
    return versionVector;
  }

  @Override
  public DependencyVector getDependencyVector() {
    return scheduled.getDependencyVector();
  }

  @Override
  public boolean isLookahead() {
    return scheduled.isLookahead();
  }

  @Override
  public boolean hasCycle() {
    return scheduled.hasCycle();
  }

  @Override
  public Arrival getArrival(Change change) {
    return arrivals.getOrDefault(change.id().getOfficeId(), NO_ARRIVAL);
  }

  @Override
  public void awaitPredecessors() throws SQLException, InterruptedException {
    order.awaitPredecessors();
  }

  @Override
  public void apply(ApplyTransaction transaction) throws SQLException, InterruptedException {
    if (isStreamed()) {
      order.awaitPredecessors();
      applyStream(transaction, scheduled.getEntries().get(0).segment());
    } else {
      boolean isObserved = transaction.getCatalog().observesEachChange();
      // One lock orders the batches of only one channel.
      if (isObserved && !scheduled.isLive() && scheduled.getChannelEnds().size() == 1) {
        order.setCommitLock(CommitLock.acquire(transaction.getConnection()));
      }
      List<Change> changes = scheduled.readChanges(store, alreadyKnown);
      // A replica trigger must see each transaction's changes together.
      if (scheduled.hasCycle() && !isObserved) {
        changes = CausalOrder.sortChanges(changes);
      }
      if (scheduled.followsDependencies()) {
        transaction.getChecks().skipDependencyWaits();
      }
      order.setLockTableShare(lockTable.computeShare(transaction.getCatalog(), changes));
      WriterCheck.checkChanges(transaction, changes);
      transaction.saveLateValues(changes);
      ApplyPipeline.applyChanges(
          transaction, transaction.getCatalog().upgradeChanges(changes), order);
    }
  }

  private void applyStream(ApplyTransaction transaction, Segment segment)
      throws SQLException, InterruptedException {
    ChunkReader reader = new ChunkReader(store, requireNonNull(segment.chunkedPayload()));
    long rowCount = 0;
    try (ChunkPipeline pipeline = new ChunkPipeline(transaction)) {
      while (reader.hasNextBlock()) {
        progress = new TransactionProgress(segment.getChannel(), segment.rowCount(), rowCount);
        List<Change> chunk = new ArrayList<>();
        long byteCount = 0;
        while (byteCount < ChunkPipeline.CHUNK_BYTES && reader.hasNextBlock()) {
          for (Change change : reader.readBlock()) {
            rowCount++;
            if (!alreadyKnown.contains(change.id())) {
              chunk.add(change);
              byteCount += change.getByteCount();
            }
          }
        }
        List<Change> upgraded = transaction.getCatalog().upgradeChanges(chunk);
        pipeline.submit(
            byteCount,
            step -> {
              WriterCheck.checkChanges(step, chunk);
              step.saveLateValues(chunk);
              ApplyPipeline.applyChanges(step, upgraded, ApplyPipeline.RowOrder.EXCLUSIVE);
            });
      }
      pipeline.finish();
    }
  }
}
