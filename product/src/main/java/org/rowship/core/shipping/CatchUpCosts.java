package org.rowship.core.shipping;

/**
 * Estimates how long a peer needs for a backlog, by replay and by a snapshot transfer. The apply
 * costs are those of a 4-core office; see journal/state-transfer.md.
 *
 * @param linkBytesPerSecond infinite until the link is measured
 */
public record CatchUpCosts(long changeCount, long byteCount, double linkBytesPerSecond) {
  private static final double REPLAY_SECONDS_PER_CHANGE = 15e-6;

  /** The cost without a repack, which is known to apply only once the state is sampled. */
  static final double MERGE_SECONDS_PER_ROW = 23e-6;

  /**
   * Replay blocks no writer, so it is kept unless it is slower than this and than twice a state.
   */
  private static final double MAX_REPLAY_SECONDS = 120;

  private static final double MIN_SPEEDUP = 2;

  /** A link that has merely paused must not turn a small backlog into a snapshot transfer. */
  private static final long MIN_BYTE_COUNT = 8 << 20;

  public boolean isReplayTooSlow() {
    return byteCount >= MIN_BYTE_COUNT
        && estimateSeconds(changeCount, REPLAY_SECONDS_PER_CHANGE) > MAX_REPLAY_SECONDS;
  }

  /** Assumes that the backlog has touched as many of the {@code tableRowCount} rows as it can. */
  public boolean isSnapshotMuchFaster(long tableRowCount) {
    return MIN_SPEEDUP
            * estimateSeconds(Math.min(changeCount, tableRowCount), MERGE_SECONDS_PER_ROW)
        < estimateSeconds(changeCount, REPLAY_SECONDS_PER_CHANGE);
  }

  private double estimateSeconds(long rowCount, double applySecondsPerRow) {
    double bytesPerRow = byteCount / (double) Math.max(1, changeCount);
    return rowCount * Math.max(applySecondsPerRow, bytesPerRow / Math.max(1, linkBytesPerSecond));
  }
}
