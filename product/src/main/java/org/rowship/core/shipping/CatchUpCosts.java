package org.rowship.core.shipping;

import com.google.common.primitives.Doubles;

/**
 * Estimates how long a peer needs for a backlog, by replay and by a snapshot transfer. The apply
 * costs are those of a 4-core office; see journal/table-exchange.md.
 *
 * @param linkBytesPerSecond infinite until the link is measured
 * @param heldShare the share of the changes that the peer holds, which is 1 for a full office
 */
public record CatchUpCosts(
    long changeCount, long byteCount, double linkBytesPerSecond, double heldShare) {
  private static final double REPLAY_SECONDS_PER_CHANGE = 20e-6;

  /** The sender reads the whole backlog for a partial office, and only its rows for a snapshot. */
  private static final double FILTER_SECONDS_PER_CHANGE = 1.5e-6;

  /**
   * Replay delivers each change, so it is kept unless it is slower than this and than twice a
   * snapshot.
   */
  private static final double MAX_REPLAY_SECONDS = 60;

  private static final double MIN_SPEEDUP = 2;

  /** A link that has merely paused must not turn a small backlog into a snapshot transfer. */
  private static final long MIN_BYTE_COUNT = 8 << 20;

  public boolean isReplayTooSlow() {
    return byteCount >= MIN_BYTE_COUNT && estimateReplaySeconds() > MAX_REPLAY_SECONDS;
  }

  /** Assumes that the backlog has touched as many of the {@code tableRowCount} rows as it can. */
  public boolean isSnapshotMuchFaster(long tableRowCount, boolean canExchange) {
    MergeCosts merge =
        new MergeCosts(
            countHeld(Math.min(changeCount, tableRowCount)), 0, countHeld(tableRowCount));
    double linkSeconds = estimateLinkSeconds(merge.snapshotRowCount());
    double seconds =
        canExchange
            ? Math.max(linkSeconds, merge.estimateLoadSeconds()) + merge.estimateFinishSeconds()
            : linkSeconds + merge.estimateInPlaceSeconds();
    return MIN_SPEEDUP * seconds < estimateReplaySeconds();
  }

  private double estimateReplaySeconds() {
    long heldCount = countHeld(changeCount);
    return Doubles.max(
        FILTER_SECONDS_PER_CHANGE * changeCount,
        REPLAY_SECONDS_PER_CHANGE * heldCount,
        estimateLinkSeconds(heldCount));
  }

  private long countHeld(long rowCount) {
    return Math.round(heldShare * rowCount);
  }

  private double estimateLinkSeconds(long rowCount) {
    return byteCount
        / (double) Math.max(1, changeCount)
        * rowCount
        / Math.max(1, linkBytesPerSecond);
  }
}
