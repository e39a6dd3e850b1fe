package org.rowship.core.delta;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.VersionVector;

/**
 * The last change of each key that one link has delivered and that the tables may not show yet. It
 * accounts for the memory of the link's batches, from their decoding until they are applied.
 */
final class UnappliedRows {
  private final DeltaContext context;
  private final Map<RowKey, ReceivedRow> rowsByKey = new HashMap<>();
  private final Deque<ReceivedBatch> batches = new ArrayDeque<>();
  private VersionVector checkedApplied = VersionVector.EMPTY;
  private long memoryBytes;

  UnappliedRows(DeltaContext context) {
    this.context = context;
  }

  /** Links each delta of {@code batch} to its base, if that is here. */
  void addBatch(ReceivedBatch batch) {
    for (ReceivedRow row : batch.rows) {
      ReceivedRow previous = rowsByKey.put(row.change.key(), row);
      if (previous != null && BatchCodec.isDelta(row.change) && previous.isBaseOf(row.change)) {
        row.base = previous;
      }
    }
    batches.add(batch);
    addMemory(batch.getMemoryBytes());
  }

  /**
   * Drops the batches that are applied, and the oldest delivered ones while memory is short.
   * Returns whether there is memory for another batch.
   */
  @SuppressWarnings("ReferenceEquality") // The applied version vector is replaced when it grows.
  boolean evictBatches() {
    if (batches.isEmpty()) {
      return true;
    }
    VersionVector applied = context.applied.get();
    if (applied == checkedApplied && context.hasMemory(memoryBytes)) {
      return true;
    }
    checkedApplied = applied;
    for (Iterator<ReceivedBatch> iterator = batches.iterator(); iterator.hasNext(); ) {
      ReceivedBatch batch = iterator.next();
      if (batch.isDelivered && (batch.isCoveredBy(applied) || !context.hasMemory(memoryBytes))) {
        iterator.remove();
        batch.rows.forEach(row -> rowsByKey.remove(row.change.key(), row));
        addMemory(-batch.getMemoryBytes());
      }
    }
    return context.hasMemory(memoryBytes);
  }

  void clear() {
    rowsByKey.clear();
    batches.clear();
    addMemory(-memoryBytes);
  }

  private void addMemory(long byteCount) {
    memoryBytes += byteCount;
    context.addMemory(byteCount);
  }
}
