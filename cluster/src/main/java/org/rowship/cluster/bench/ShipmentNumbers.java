package org.rowship.cluster.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;

/**
 * Maps consecutive indexes to shipments that are scattered over the table, one to one. Each run on
 * the same offices deletes further seeded rows, and updates others than the run before it. With
 * partial depots, the indexes cover only the backlog's rows of {@link ShipmentSites}.
 */
final class ShipmentNumbers {
  private final long rowCount;
  private final long firstInserted;
  private final long rowsPerBlock;
  private final long blockSize;
  private final long stride;
  private final long firstDeleted;
  private final long firstRemaining;
  private final long rotation;

  ShipmentNumbers(ScenarioOptions options, long runIndex) {
    this(options, runIndex, runIndex * options.computeDeleteCount());
  }

  private ShipmentNumbers(ScenarioOptions options, long runIndex, long firstDeleted) {
    FreightNetwork network = new FreightNetwork(options);
    ShipmentSites sites = network.getSites();
    rowCount = network.isScoped() ? sites.getBacklogRowCount() : options.rowCount();
    rowsPerBlock = network.isScoped() ? sites.backlogRowsPerBlock() : 1;
    blockSize = network.isScoped() ? sites.getBlockSize() : 1;
    firstInserted = options.rowCount() + firstDeleted + 1;
    this.firstDeleted = firstDeleted;
    firstRemaining = firstDeleted + options.computeDeleteCount();
    rotation = runIndex * options.computeUpdatedRowCount();
    long minRowCount =
        firstRemaining
            + (network.isScoped() ? options.computeUpdateCount() : options.computeUpdatedRowCount())
            + ScenarioOptions.MIN_LIVE_ROW_COUNT;
    checkArgument(
        rowCount >= minRowCount,
        "--rows is too low: the backlogs and the live traffic need %s rows for %s runs, but have %s",
        minRowCount,
        runIndex + 1,
        rowCount);
    long candidate = (long) (rowCount * 0.6180339887);
    while (LongMath.gcd(candidate, rowCount) != 1) {
      candidate++;
    }
    stride = candidate;
  }

  /** Skips the seeded rows that earlier runs have deleted. */
  static ShipmentNumbers ofRemainingRows(ScenarioOptions options, long remainingCount) {
    return new ShipmentNumbers(options, 0, options.rowCount() - remainingCount);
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
    return firstInserted;
  }

  private String scatterSql(String position) {
    String index = "(%s) * %s %% %s".formatted(position, stride, rowCount);
    return blockSize == 1
        ? index + " + 1"
        : "%1$s / %2$d * %3$d + %1$s %% %2$d + 1".formatted(index, rowsPerBlock, blockSize);
  }
}
