package org.rowship.replication.capture;

import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.version.CounterBlocks;

/** Finds out, in constant memory, whether a transaction's rows need {@link TransactionOrder}. */
final class OrderCheck {
  /** The highest base of the same origin so far, among single counters and among blocks. */
  private final long[] maxBaseCounters = new long[2];

  private long maxCounter;
  private boolean isUnsorted;

  void addRows(List<Change> rows) {
    for (Change row : rows) {
      long counter = row.id().counter();
      // A link, or a change that may precede its base.
      isUnsorted |= row.isLink() || counter <= maxBaseCounters[getRangeIndex(counter)];
      if (row.base().origin() == row.id().origin()) {
        int index = getRangeIndex(row.base().counter());
        maxBaseCounters[index] = Math.max(maxBaseCounters[index], row.base().counter());
      }
      if (!row.isDelete()) {
        isUnsorted |= counter < maxCounter;
        maxCounter = counter;
      }
    }
  }

  /** Returns whether any changes, also of different keys, were captured out of order. */
  boolean isUnsorted() {
    return isUnsorted;
  }

  private static int getRangeIndex(long counter) {
    return counter < CounterBlocks.FIRST_COUNTER ? 0 : 1;
  }
}
