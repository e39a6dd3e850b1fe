package org.rowship.core.shipping;

import org.rowship.core.segment.SnapshotHeader;

/**
 * Decides whether a merge may run before its state's last part has arrived. A merge holds locks, so
 * it should not wait for the link.
 */
public final class EarlyMergeRule {
  /** About the rate at which narrow rows are merged. */
  private static final double FAST_BYTES_PER_SECOND = 3e6;

  /** The cost of a heap-only update; see journal/state-transfer.md. */
  private static final double MIN_MERGE_SECONDS_PER_ROW = 8e-6;

  private static final long MEASURED_NANOS = 2_000_000_000L;

  private long startNanos;
  private long startByteCount;
  private double requiredBytesPerSecond = FAST_BYTES_PER_SECOND;

  public EarlyMergeRule(long receivedByteCount, long nowNanos) {
    startNanos = nowNanos;
    startByteCount = receivedByteCount;
  }

  /**
   * Returns true if parts arrive fast, or if the rest will arrive before the merge needs it. Each
   * refusal starts a new measurement, so a slow beginning does not delay the merge further.
   */
  public boolean mayStart(SnapshotHeader header, long receivedByteCount, long nowNanos) {
    if (nowNanos - startNanos < MEASURED_NANOS) {
      return false;
    }
    requiredBytesPerSecond =
        Math.min(
            FAST_BYTES_PER_SECOND,
            (double) (header.getExpectedByteCount() - receivedByteCount)
                / ((double) header.getExpectedRowCount() * MIN_MERGE_SECONDS_PER_ROW));
    if (receivedByteCount > startByteCount
        && getBytesPerSecond(receivedByteCount, nowNanos) >= requiredBytesPerSecond) {
      return true;
    }
    startNanos = nowNanos;
    startByteCount = receivedByteCount;
    return false;
  }

  /** Returns whether a started merge that has used all received parts may wait for the next. */
  public boolean mayContinue(long receivedByteCount, long nowNanos) {
    return getBytesPerSecond(receivedByteCount, nowNanos) >= requiredBytesPerSecond / 2;
  }

  private double getBytesPerSecond(long receivedByteCount, long nowNanos) {
    return 1e9 * (double) (receivedByteCount - startByteCount) / (double) (nowNanos - startNanos);
  }
}
