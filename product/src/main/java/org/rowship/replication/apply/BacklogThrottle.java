package org.rowship.replication.apply;

import java.time.Duration;
import java.util.Arrays;

/**
 * Decides on how many connections a long backlog is applied, from the durations of the transactions
 * that it delays. It has no clock, and is thread-safe. journal/catch-up-latency.md has the
 * measurements behind the limits.
 */
final class BacklogThrottle {
  static final int WINDOW_SAMPLE_COUNT = 20;

  /** If no window ends for this long, there are too few transactions to protect. */
  static final Duration LIMIT_LIFETIME = Duration.ofSeconds(8);

  /** A window is judged by its 90th percentile, so one stall of the disk changes nothing. */
  private static final int JUDGED_INDEX = WINDOW_SAMPLE_COUNT * 9 / 10 - 1;

  private static final int FAST_WINDOWS_PER_INCREASE = 2;

  private final int maxConnectionCount;

  /** The catch-up must also end if transactions are slow for another reason. */
  private final int minConnectionCount;

  private final long maxDelayNanos;
  private final long[] windowNanos = new long[WINDOW_SAMPLE_COUNT];
  private int sampleCount;
  private long shortestNanos = Long.MAX_VALUE;
  private int fastWindowCount;
  private int connectionCount;
  private long adjustedAtNanos;

  BacklogThrottle(int maxConnectionCount, Duration maxDelay) {
    this.maxConnectionCount = maxConnectionCount;
    minConnectionCount = Math.max(2, maxConnectionCount / 3);
    maxDelayNanos = maxDelay.toNanos();
    connectionCount = maxConnectionCount;
  }

  synchronized int getConnectionCount(long nowNanos) {
    return nowNanos - adjustedAtNanos > LIMIT_LIFETIME.toNanos()
        ? maxConnectionCount
        : connectionCount;
  }

  /** Ignores a duration that is not positive, which a step of the server's clock causes. */
  synchronized void recordTransaction(long durationNanos, long nowNanos) {
    if (durationNanos <= 0) {
      return;
    }
    shortestNanos = Math.min(shortestNanos, durationNanos);
    windowNanos[sampleCount++] = durationNanos;
    if (sampleCount == WINDOW_SAMPLE_COUNT) {
      sampleCount = 0;
      Arrays.sort(windowNanos);
      // Even without a catch-up, a commit can wait for another's flush before its own.
      adjustConnectionCount(windowNanos[JUDGED_INDEX] - 2 * shortestNanos, nowNanos);
    }
  }

  private void adjustConnectionCount(long delayNanos, long nowNanos) {
    connectionCount = getConnectionCount(nowNanos);
    adjustedAtNanos = nowNanos;
    fastWindowCount = delayNanos < maxDelayNanos * 2 / 3 ? fastWindowCount + 1 : 0;
    if (delayNanos > maxDelayNanos) {
      connectionCount = Math.max(minConnectionCount, connectionCount * 3 / 4);
    } else if (fastWindowCount == FAST_WINDOWS_PER_INCREASE) {
      fastWindowCount = 0;
      connectionCount = Math.min(maxConnectionCount, connectionCount + 1);
    }
  }
}
