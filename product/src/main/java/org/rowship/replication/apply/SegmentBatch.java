package org.rowship.replication.apply;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.rowship.core.change.Change;
import org.rowship.core.change.KeyHashes;
import org.rowship.core.change.RowEdit;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.RetryException;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentStore;
import org.rowship.storage.store.Arrival;

/**
 * Log entries that are applied in one transaction, beside earlier batches that are still running.
 * Keys that no such batch has are written at once, and the others after those batches end. The
 * commit follows that of each earlier batch in the same channel, so a reader sees a prefix of each
 * channel.
 */
final class SegmentBatch implements ApplyJob {
  /** A larger segment is streamed: it is read block by block and does not publish its keys. */
  static final long MAX_IMAGE_BYTES = 2 << 20;

  private static final Arrival NO_ARRIVAL = new Arrival(0, 0);

  /** Fewer edits are not worth an additional statement. */
  private static final int MIN_STAGE_EDIT_COUNT = 32;

  /**
   * A batch that must end before this one commits, and the indexes of the edits that wait for it.
   */
  private record Blocker(SegmentBatch batch, BitSet sharedEdits) {}

  private final SegmentStore store;
  private final List<LogEntry> entries;
  private final VersionVector alreadyKnown;
  private final VersionVector versionVector;
  private final Map<Integer, ChannelPosition> channelEnds = new HashMap<>();
  private final Map<Integer, Arrival> arrivals = new HashMap<>();
  private final CompletableFuture<KeyHashes> keys = new CompletableFuture<>();
  private final CompletableFuture<Boolean> committed = new CompletableFuture<>();
  private List<SegmentBatch> predecessors;

  /**
   * @param alreadyKnown what is applied or in {@code predecessors}; a segment can overlap it
   */
  SegmentBatch(
      SegmentStore store,
      List<LogEntry> entries,
      VersionVector alreadyKnown,
      List<SegmentBatch> predecessors) {
    this.store = store;
    this.entries = entries;
    this.alreadyKnown = alreadyKnown;
    this.predecessors = predecessors;
    VersionVector.Builder builder = new VersionVector.Builder();
    for (LogEntry entry : entries) {
      builder.add(entry.segment().origin(), entry.segment().counters());
      channelEnds.put(entry.segment().getChannel(), entry.end());
      arrivals.put(
          entry.segment().getChannel(), new Arrival(entry.sourceId(), entry.end().position()));
    }
    versionVector = builder.build();
    if (isStreamed()) {
      keys.complete(KeyHashes.EMPTY);
    }
  }

  boolean isStreamed() {
    return isStreamed(entries.get(0).segment());
  }

  static boolean isStreamed(Segment segment) {
    return segment.chunkedPayload() != null && segment.imageBytes() > MAX_IMAGE_BYTES;
  }

  Map<Integer, ChannelPosition> getChannelEnds() {
    return channelEnds;
  }

  /** Releases the batches that wait for this one. */
  void finish(boolean isCommitted) {
    predecessors = List.of();
    keys.complete(KeyHashes.EMPTY);
    committed.complete(isCommitted);
  }

  @Override
  public VersionVector getVersionVector() {
    return versionVector;
  }

  @Override
  public DependencyVector getDependencyVector() {
    DependencyVector union = DependencyVector.EMPTY;
    for (LogEntry entry : entries) {
      union = union.union(entry.segment().dependencyVector());
    }
    return union;
  }

  @Override
  public Arrival getArrival(Change change) {
    return arrivals.getOrDefault(change.id().getOfficeId(), NO_ARRIVAL);
  }

  @Override
  public void apply(ApplyTransaction transaction)
      throws SQLException, InterruptedException, ExecutionException {
    if (isStreamed()) {
      for (SegmentBatch predecessor : predecessors) {
        awaitPredecessor(predecessor);
      }
      applyStream(transaction, entries.get(0).segment());
      return;
    }
    List<Change> changes = transaction.getCatalog().upgradeChanges(readChanges());
    List<RowEdit> edits = RowEdit.groupByRow(changes);
    keys.complete(new KeyHashes(edits));
    List<Blocker> blockers = findBlockers(edits);
    Set<Integer> orderedTableIds = ChangeApplier.findOrderedTableIds(transaction);
    BitSet pending = new BitSet(edits.size());
    for (int index = 0; index < edits.size(); index++) {
      pending.set(
          index,
          orderedTableIds.isEmpty()
              || !orderedTableIds.contains(edits.get(index).getKey().tableId()));
    }
    applyInStages(transaction, edits, pending, blockers);
    if (!orderedTableIds.isEmpty()) {
      applyOrdered(transaction, changes, orderedTableIds);
    }
  }

  /**
   * Writes the {@code pending} edits while it waits for {@code blockers} in turn. With skewed keys,
   * the stage after the last blocker is the channel's serial chunk, so it gets as few edits as
   * possible.
   */
  private void applyInStages(
      ApplyTransaction transaction, List<RowEdit> edits, BitSet pending, List<Blocker> blockers)
      throws SQLException, InterruptedException, ExecutionException {
    int minEditCount = 1;
    for (int index = 0; index < blockers.size(); index++) {
      SegmentBatch next = blockers.get(index).batch();
      if (!next.committed.isDone()) {
        BitSet ready = (BitSet) pending.clone();
        blockers
            .subList(index, blockers.size())
            .forEach(blocker -> ready.andNot(blocker.sharedEdits()));
        if (ready.cardinality() >= minEditCount) {
          ChangeApplier.applyEdits(transaction, selectEdits(edits, ready));
          pending.andNot(ready);
          minEditCount = MIN_STAGE_EDIT_COUNT;
        }
      }
      awaitPredecessor(next);
    }
    ChangeApplier.applyEdits(transaction, selectEdits(edits, pending));
  }

  private static List<RowEdit> selectEdits(List<RowEdit> edits, BitSet indexes) {
    List<RowEdit> selected = new ArrayList<>(indexes.cardinality());
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      selected.add(edits.get(index));
    }
    return selected;
  }

  private static void applyOrdered(
      ApplyTransaction transaction, List<Change> changes, Set<Integer> orderedTableIds)
      throws SQLException {
    // Observed changes go last, so that they do not split the others into many small groups.
    List<Change> ordered = new ArrayList<>();
    List<Change> observed = new ArrayList<>();
    for (Change change : changes) {
      if (orderedTableIds.contains(change.key().tableId())) {
        (ChangeApplier.isObserved(transaction, change) ? observed : ordered).add(change);
      }
    }
    ordered.addAll(observed);
    ChangeApplier.applyInOrder(transaction, ordered);
  }

  private List<Blocker> findBlockers(List<RowEdit> edits)
      throws InterruptedException, ExecutionException {
    List<Blocker> blockers = new ArrayList<>();
    for (SegmentBatch predecessor : predecessors) {
      KeyHashes predecessorKeys = predecessor.keys.get();
      BitSet sharedEdits =
          predecessor.committed.isDone() ? new BitSet() : predecessorKeys.findMatches(edits);
      if (sharesChannel(predecessor) || !sharedEdits.isEmpty()) {
        blockers.add(new Blocker(predecessor, sharedEdits));
      }
    }
    predecessors = List.of();
    return blockers;
  }

  private void awaitPredecessor(SegmentBatch predecessor)
      throws InterruptedException, ExecutionException, SQLException {
    if (!predecessor.committed.get() && sharesChannel(predecessor)) {
      throw new RetryException("an earlier batch of the same lane rolled back");
    }
  }

  private boolean sharesChannel(SegmentBatch other) {
    return !Collections.disjoint(channelEnds.keySet(), other.channelEnds.keySet());
  }

  private List<Change> readChanges() throws SQLException {
    List<Change> changes = new ArrayList<>();
    VersionVector.Builder known = alreadyKnown.toBuilder();
    for (LogEntry entry : entries) {
      Segment segment = entry.segment();
      List<Change> decoded = new ArrayList<>(segment.decodeBlock());
      if (segment.chunkedPayload() != null) {
        for (ChunkReader reader = new ChunkReader(store, segment.chunkedPayload());
            reader.hasNextBlock(); ) {
          decoded.addAll(reader.readBlock());
        }
      }
      CounterSet knownCounters = known.getCounters(segment.origin());
      decoded.removeIf(change -> knownCounters.contains(change.id().counter()));
      changes.addAll(decoded);
      known.add(segment.origin(), segment.counters());
    }
    return changes;
  }

  private void applyStream(ApplyTransaction transaction, Segment segment)
      throws SQLException, InterruptedException {
    ChunkReader reader = new ChunkReader(store, requireNonNull(segment.chunkedPayload()));
    try (ChunkPipeline pipeline = new ChunkPipeline(transaction)) {
      while (reader.hasNextBlock()) {
        List<Change> chunk = new ArrayList<>();
        long byteCount = 0;
        while (byteCount < ChunkPipeline.CHUNK_BYTES && reader.hasNextBlock()) {
          for (Change change : reader.readBlock()) {
            if (!alreadyKnown.contains(change.id())) {
              chunk.add(change);
              byteCount += change.getByteCount();
            }
          }
        }
        List<Change> upgraded = transaction.getCatalog().upgradeChanges(chunk);
        pipeline.submit(byteCount, step -> ChangeApplier.applyInOrder(step, upgraded));
      }
      pipeline.finish();
    }
  }
}
