package org.rowship.cluster.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;

/**
 * Maps consecutive indexes to shipments that are scattered over the table, one to one. Each run on
 * the same offices deletes further seeded rows, and updates others than the run before it.
 */
final class ShipmentNumbers {
  private final long rowCount;
  private final long stride;
  private final long firstDeleted;
  private final long firstRemaining;
  private final long rotation;

  ShipmentNumbers(ScenarioOptions options, long runIndex) {
    rowCount = options.rowCount();
    firstDeleted = runIndex * options.computeDeleteCount();
    firstRemaining = firstDeleted + options.computeDeleteCount();
    rotation = runIndex * options.computeUpdatedRowCount();
    long minRowCount =
        firstRemaining + options.computeUpdatedRowCount() + ScenarioOptions.MIN_LIVE_ROW_COUNT;
    checkArgument(
        rowCount >= minRowCount,
        "--rows must be at least %s, for the backlogs of %s runs and the live traffic, but is %s",
        minRowCount,
        runIndex + 1,
        rowCount);
    long candidate = (long) (rowCount * 0.6180339887);
    while (LongMath.gcd(candidate, rowCount) != 1) {
      candidate++;
    }
    stride = candidate;
  }

  /** Returns the number of seeded rows that are left after this run. */
  int getRemainingCount() {
    return (int) (rowCount - firstRemaining);
  }

  long getRemainingNumber(long index) {
    return (firstRemaining + (index + rotation) % getRemainingCount()) * stride % rowCount + 1;
  }

  /** Returns {@link #getRemainingNumber} as SQL for the index {@code i}. */
  String getRemainingSql() {
    return scatterSql(
        "%s + (i + %s) %% %s".formatted(firstRemaining, rotation, getRemainingCount()));
  }

  String getDeletedSql() {
    return scatterSql(firstDeleted + " + i");
  }

  long getFirstInsertedNumber() {
    return rowCount + firstDeleted + 1;
  }

  private String scatterSql(String position) {
    return "(%s) * %s %% %s + 1".formatted(position, stride, rowCount);
  }
}
