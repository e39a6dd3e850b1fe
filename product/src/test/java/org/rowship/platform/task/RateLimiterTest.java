package org.rowship.platform.task;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RateLimiterTest {
  private static final long SECOND = 1_000_000_000L;

  private boolean isCatchingUp;
  private long nowNanos = -SECOND / 2;
  private final RateLimiter rateLimiter = new RateLimiter(() -> isCatchingUp, nowNanos);

  @Test
  void idleTimeAllowsOnlyOneBurst() {
    nowNanos += 3600 * SECOND;
    assertThat(runTransactions(1)).isEqualTo(RateLimiter.BURST_COUNT + 1);
  }

  @Test
  void sustainedRateIsOneTransactionForEachInterval() {
    runTransactions(SECOND);
    assertThat(runTransactions(100 * RateLimiter.INTERVAL_NANOS)).isEqualTo(100);
    isCatchingUp = true;
    runTransactions(SECOND);
    assertThat(runTransactions(100 * RateLimiter.CATCH_UP_INTERVAL_NANOS)).isEqualTo(100);
  }

  @Test
  void earlyTransactionsDoNotDelayLaterOnes() {
    for (int count = 0; count < 1000; count++) {
      rateLimiter.recordStart(nowNanos);
    }
    assertThat(rateLimiter.getRemainingNanos(1, nowNanos)).isEqualTo(RateLimiter.INTERVAL_NANOS);
  }

  @Test
  void intervalFollowsTheRowRate() {
    rateLimiter.recordRows(RateLimiter.FULL_LOAD_ROWS_PER_SECOND, nowNanos + SECOND);
    runTransactions(2 * SECOND);
    assertThat(runTransactions(100 * RateLimiter.MAX_LOADED_INTERVAL_NANOS)).isEqualTo(100);
    rateLimiter.recordRows(10, nowNanos);
    runTransactions(SECOND);
    assertThat(runTransactions(100 * RateLimiter.INTERVAL_NANOS)).isEqualTo(100);
  }

  @Test
  void expeditedIntervalIsShortUnlessTheLoadIsHeavy() {
    nowNanos += SECOND;
    rateLimiter.recordRows(300, nowNanos);
    rateLimiter.expediteTransactions(nowNanos);
    assertThat(rateLimiter.getIntervalNanos(nowNanos)).isEqualTo(RateLimiter.INTERVAL_NANOS);
    assertThat(rateLimiter.getIntervalNanos(nowNanos + RateLimiter.EXPEDITED_NANOS))
        .isEqualTo(RateLimiter.MAX_LOADED_INTERVAL_NANOS);

    nowNanos += SECOND;
    rateLimiter.recordRows(3000, nowNanos);
    rateLimiter.expediteTransactions(nowNanos);
    assertThat(rateLimiter.getIntervalNanos(nowNanos))
        .isEqualTo(RateLimiter.MAX_LOADED_INTERVAL_NANOS);
  }

  /** Starts transactions as early as allowed, and returns their number. */
  private int runTransactions(long durationNanos) {
    nowNanos += Math.max(0, rateLimiter.getRemainingNanos(1, nowNanos));
    int count = 0;
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; count++) {
      rateLimiter.recordStart(nowNanos);
      nowNanos += Math.max(0, rateLimiter.getRemainingNanos(1, nowNanos));
    }
    return count;
  }
}
