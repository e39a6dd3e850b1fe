package org.rowship.cluster.bench;

import com.google.common.math.LongMath;
import java.math.RoundingMode;

/**
 * Assigns each seeded shipment of {@link Workload#SCOPED} to the depot that writes it. The numbers
 * form blocks. A block starts with {@code backlogRowsPerBlock} shipments for the first depot's
 * backlogs, and then has one shipment of each depot. A depot's site is its office ID.
 */
record ShipmentSites(int firstSite, int depotCount, long backlogRowsPerBlock, long blockCount) {
  /** Enough for four backlogs of 2 million changes. */
  private static final long MAX_BACKLOG_ROW_COUNT = 3_000_000;

  /** Live traffic edits the first of this many equal parts of the table. */
  private static final int LIVE_PART_COUNT = 20;

  static ShipmentSites create(int firstSite, int depotCount, int rowCount) {
    long backlogRowCount = Math.min(rowCount / 2, MAX_BACKLOG_ROW_COUNT);
    long rowsPerBlock =
        LongMath.divide(depotCount * backlogRowCount, rowCount - backlogRowCount, RoundingMode.UP);
    return new ShipmentSites(
        firstSite, depotCount, rowsPerBlock, rowCount / (rowsPerBlock + depotCount));
  }

  long getBlockSize() {
    return backlogRowsPerBlock + depotCount;
  }

  long getBacklogRowCount() {
    return backlogRowsPerBlock * blockCount;
  }

  /** Returns how many shipments of each depot live traffic edits. */
  int getLiveRowCount() {
    return (int) (blockCount / LIVE_PART_COUNT);
  }

  long getLiveNumber(int depotIndex, long index) {
    return index * getBlockSize() + backlogRowsPerBlock + depotIndex + 1;
  }

  long getLastLiveNumber() {
    return getLiveRowCount() * getBlockSize();
  }

  /** Returns SQL for the site of the shipment {@code n}. A backlog inserts the higher numbers. */
  String getOriginSql() {
    return "%d + CASE WHEN n > %d THEN 0 ELSE greatest(0, (n - 1) %% %d - %d) END"
        .formatted(firstSite, blockCount * getBlockSize(), getBlockSize(), backlogRowsPerBlock);
  }

  /** Returns SQL for a random site. The last ones are the busiest. */
  String getDestinationSql() {
    return "%d - floor(random() ^ 2 * %d)".formatted(firstSite + depotCount - 1, depotCount);
  }
}
