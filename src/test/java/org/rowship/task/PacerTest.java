package org.rowship.task;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
  private static final long SECOND = 1_000_000_000L;

  private boolean isCatchingUp;
  private long nowNanos = -SECOND / 2;
  private final Pacer pacer = new Pacer(() -> isCatchingUp, nowNanos);

  @Test
  void idleTimeAllowsOnlyOneBurst() {
    nowNanos += 3600 * SECOND;
    assertThat(runTransactions(1)).isEqualTo(Pacer.BURST_COUNT + 1);
  }

  @Test
  void sustainedRateIsOneTransactionForEachInterval() {
    runTransactions(SECOND);
    assertThat(runTransactions(100 * Pacer.INTERVAL_NANOS)).isEqualTo(100);
    isCatchingUp = true;
    runTransactions(SECOND);
    assertThat(runTransactions(100 * Pacer.CATCH_UP_INTERVAL_NANOS)).isEqualTo(100);
  }

  @Test
  void earlyTransactionsDoNotDelayLaterOnes() {
    for (int count = 0; count < 1000; count++) {
      pacer.recordStart(nowNanos);
    }
    assertThat(pacer.getRemainingNanos(1, nowNanos)).isEqualTo(Pacer.INTERVAL_NANOS);
  }

  /** Starts transactions as early as allowed, and returns their number. */
  private int runTransactions(long durationNanos) {
    nowNanos += Math.max(0, pacer.getRemainingNanos(1, nowNanos));
    int count = 0;
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; count++) {
      pacer.recordStart(nowNanos);
      nowNanos += Math.max(0, pacer.getRemainingNanos(1, nowNanos));
    }
    return count;
  }
}
