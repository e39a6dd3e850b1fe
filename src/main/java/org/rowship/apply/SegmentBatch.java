package org.rowship.apply;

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
import org.rowship.core.knowledge.CounterSet;
import org.rowship.core.knowledge.Frontier;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.segment.LanePosition;
import org.rowship.core.segment.Segment;
import org.rowship.log.LogEntry;
import org.rowship.log.ParcelReader;
import org.rowship.log.SegmentStore;
import org.rowship.store.Arrival;

/**
 * Log entries that are applied in one transaction, beside earlier batches that are still running.
 * Keys that no such batch has are written at once, and the others after those batches end. The
 * commit follows that of each earlier batch in the same lane, so a reader sees a prefix of each
 * lane.
 */
final class SegmentBatch implements ApplyJob {
  /** A larger segment is streamed: it is read block by block and does not publish its keys. */
  static final long MAX_IMAGE_BYTES = 2 << 20;

  private static final Arrival NO_ARRIVAL = new Arrival(0, 0);

  private final SegmentStore store;
  private final List<LogEntry> entries;
  private final Knowledge alreadyKnown;
  private final Knowledge knowledge;
  private final Map<Integer, LanePosition> laneEnds = new HashMap<>();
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
      Knowledge alreadyKnown,
      List<SegmentBatch> predecessors) {
    this.store = store;
    this.entries = entries;
    this.alreadyKnown = alreadyKnown;
    this.predecessors = predecessors;
    Knowledge.Builder builder = new Knowledge.Builder();
    for (LogEntry entry : entries) {
      builder.add(entry.segment().origin(), entry.segment().counters());
      laneEnds.put(entry.segment().getLane(), entry.end());
      arrivals.put(
          entry.segment().getLane(), new Arrival(entry.sourceId(), entry.end().position()));
    }
    knowledge = builder.build();
    if (isStreamed()) {
      keys.complete(KeyHashes.EMPTY);
    }
  }

  boolean isStreamed() {
    return isStreamed(entries.get(0).segment());
  }

  static boolean isStreamed(Segment segment) {
    return segment.parcel() != null && segment.imageBytes() > MAX_IMAGE_BYTES;
  }

  Map<Integer, LanePosition> getLaneEnds() {
    return laneEnds;
  }

  /** Releases the batches that wait for this one. */
  void finish(boolean isCommitted) {
    predecessors = List.of();
    keys.complete(KeyHashes.EMPTY);
    committed.complete(isCommitted);
  }

  @Override
  public Knowledge getKnowledge() {
    return knowledge;
  }

  @Override
  public Frontier getFrontier() {
    Frontier union = Frontier.EMPTY;
    for (LogEntry entry : entries) {
      union = union.union(entry.segment().frontier());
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
      awaitPredecessors(predecessors);
      applyStream(transaction, entries.get(0).segment());
      return;
    }
    List<Change> changes = transaction.getCatalog().upgradeChanges(readChanges());
    List<RowEdit> edits = RowEdit.groupByRow(changes);
    keys.complete(new KeyHashes(edits));
    List<SegmentBatch> blockers = new ArrayList<>();
    BitSet isDependent = findDependentEdits(edits, blockers);
    Set<Integer> orderedTableIds = ChangeApplier.findOrderedTableIds(transaction);
    List<RowEdit> independent = new ArrayList<>(edits.size());
    List<RowEdit> dependent = new ArrayList<>();
    for (int index = 0; index < edits.size(); index++) {
      RowEdit edit = edits.get(index);
      if (orderedTableIds.isEmpty() || !orderedTableIds.contains(edit.getKey().tableId())) {
        (isDependent.get(index) ? dependent : independent).add(edit);
      }
    }
    ChangeApplier.applyEdits(transaction, independent);
    awaitPredecessors(blockers);
    ChangeApplier.applyEdits(transaction, dependent);
    if (!orderedTableIds.isEmpty()) {
      applyOrdered(transaction, changes, orderedTableIds);
    }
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

  /**
   * Returns the indexes of the edits whose keys a predecessor has, and adds the batches to wait
   * for.
   */
  private BitSet findDependentEdits(List<RowEdit> edits, List<SegmentBatch> blockers)
      throws InterruptedException, ExecutionException {
    BitSet dependent = new BitSet();
    for (SegmentBatch predecessor : predecessors) {
      KeyHashes predecessorKeys = predecessor.keys.get();
      boolean blocks = sharesLane(predecessor);
      if (!predecessor.committed.isDone()) {
        blocks |= predecessorKeys.markMatches(edits, dependent);
      }
      if (blocks) {
        blockers.add(predecessor);
      }
    }
    predecessors = List.of();
    return dependent;
  }

  private void awaitPredecessors(List<SegmentBatch> blockers)
      throws InterruptedException, ExecutionException, SQLException {
    for (SegmentBatch blocker : blockers) {
      if (!blocker.committed.get() && sharesLane(blocker)) {
        throw new RetryException("an earlier batch of the same lane rolled back");
      }
    }
  }

  private boolean sharesLane(SegmentBatch other) {
    return !Collections.disjoint(laneEnds.keySet(), other.laneEnds.keySet());
  }

  private List<Change> readChanges() throws SQLException {
    List<Change> changes = new ArrayList<>();
    Knowledge.Builder known = alreadyKnown.toBuilder();
    for (LogEntry entry : entries) {
      Segment segment = entry.segment();
      List<Change> decoded = new ArrayList<>(segment.decodeBlock());
      if (segment.parcel() != null) {
        for (ParcelReader reader = new ParcelReader(store, segment.parcel());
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
    ParcelReader reader = new ParcelReader(store, requireNonNull(segment.parcel()));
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
