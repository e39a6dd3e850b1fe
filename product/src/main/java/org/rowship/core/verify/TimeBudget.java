package org.rowship.core.verify;

import java.time.Duration;

/**
 * Limits the time that an office spends on background comparisons with all of its neighbors, as a
 * token bucket. Elapsed time is an upper bound of the CPU time of a scan in one process.
 */
public final class TimeBudget {
  /** Work gets 2.5% of the time, which leaves as much for messages and connection set-up. */
  private static final int TIME_PER_WORK = 40;

  /** Small tables are compared without a delay. */
  private static final Duration BURST = Duration.ofSeconds(2);

  private long repaidAtNanos;

  public TimeBudget(long nowNanos) {
    repaidAtNanos = getEarliestNanos(nowNanos);
  }

  public synchronized void recordWork(long startNanos, long endNanos) {
    repaidAtNanos =
        Math.max(repaidAtNanos, getEarliestNanos(startNanos))
            + (endNanos - startNanos) * TIME_PER_WORK;
  }

  /** Returns the time until the recorded work is within the budget. */
  public synchronized Duration getDelay(long nowNanos) {
    return Duration.ofNanos(Math.max(0, repaidAtNanos - nowNanos));
  }

  private static long getEarliestNanos(long nowNanos) {
    return nowNanos - BURST.toNanos() * TIME_PER_WORK;
  }
}
