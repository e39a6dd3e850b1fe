package org.rowship.platform.task;

import com.google.common.primitives.Longs;
import java.util.function.BooleanSupplier;

/**
 * Limits the rate of small transactions, as a token bucket. An idle office handles a few changes at
 * once, and a loaded one collects batches instead of spending its CPU on commits. It belongs to one
 * thread.
 */
public final class RateLimiter {
  static final long INTERVAL_NANOS = 8_000_000;

  /** During a catch-up, the backlog needs the CPU and live changes may take longer. */
  static final long CATCH_UP_INTERVAL_NANOS = 24_000_000;

  /** Most of a small transaction's cost is fixed, so heavier traffic is collected for longer. */
  static final long MAX_LOADED_INTERVAL_NANOS = 32_000_000;

  /** The row rate at which the interval has grown to its maximum. */
  static final int FULL_LOAD_ROWS_PER_SECOND = 200;

  /** The same while a caller waits for changes, so that only a heavy load delays it. */
  static final int EXPEDITED_FULL_LOAD_ROWS_PER_SECOND = 2_500;

  static final long EXPEDITED_NANOS = 1_000_000_000;

  private static final long LOAD_SAMPLE_NANOS = 500_000_000;

  static final int BURST_COUNT = 4;

  private final BooleanSupplier isCatchingUp;

  /** When the last transaction started, less the intervals that went unused before it. */
  private long scheduledAtNanos;

  private long sampleStartNanos;
  private long sampleRowCount;
  private double rowsPerSecond;
  private volatile long expeditedUntilNanos;

  public RateLimiter(BooleanSupplier isCatchingUp, long nowNanos) {
    this.isCatchingUp = isCatchingUp;
    sampleStartNanos = nowNanos;
    expeditedUntilNanos = nowNanos;
    scheduledAtNanos = nowNanos - BURST_COUNT * CATCH_UP_INTERVAL_NANOS;
  }

  /** Adapts the interval to the recent row rate. */
  public void recordRows(long rowCount, long nowNanos) {
    sampleRowCount += rowCount;
    long sampleNanos = nowNanos - sampleStartNanos;
    if (sampleNanos >= LOAD_SAMPLE_NANOS) {
      rowsPerSecond = 1e9 * sampleRowCount / sampleNanos;
      sampleStartNanos = nowNanos;
      sampleRowCount = 0;
    }
  }

  /** Shortens the interval for a while. Any thread may call it. */
  public void expediteTransactions(long nowNanos) {
    expeditedUntilNanos = nowNanos + EXPEDITED_NANOS;
  }

  public void recordStart(long nowNanos) {
    long intervalNanos = getIntervalNanos(nowNanos);
    long unusedNanos = nowNanos - scheduledAtNanos - intervalNanos;
    scheduledAtNanos =
        nowNanos - Longs.constrainToRange(unusedNanos, 0, BURST_COUNT * intervalNanos);
  }

  /**
   * Returns the time until {@code intervalCount} intervals have passed since the last transaction
   * was scheduled, which is not positive if they have.
   */
  public long getRemainingNanos(double intervalCount, long nowNanos) {
    return scheduledAtNanos + (long) (intervalCount * getIntervalNanos(nowNanos)) - nowNanos;
  }

  public long getIntervalNanos(long nowNanos) {
    int fullLoadRowsPerSecond =
        expeditedUntilNanos - nowNanos > 0
            ? EXPEDITED_FULL_LOAD_ROWS_PER_SECOND
            : FULL_LOAD_ROWS_PER_SECOND;
    return Math.max(
        (long) (Math.min(1, rowsPerSecond / fullLoadRowsPerSecond) * MAX_LOADED_INTERVAL_NANOS),
        isCatchingUp.getAsBoolean() ? CATCH_UP_INTERVAL_NANOS : INTERVAL_NANOS);
  }
}
