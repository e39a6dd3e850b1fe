package org.rowship.replication.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogThrottleTest {
  private final BacklogThrottle throttle = new BacklogThrottle(8, Duration.ofMillis(15));
  private long nowNanos = -1_000_000_000_000L;

  @Test
  void slowCommitsLowerTheCountToItsMinimumAndFastOnesRaiseIt() {
    assertThat(recordWindows(5, 1, 50, 3)).containsExactly(6, 4, 3, 2, 2);
    assertThat(recordWindows(2, 1, 14, 3)).containsExactly(2, 2);
    assertThat(recordWindows(4, 1, 5, 3)).containsExactly(2, 3, 3, 4);
    assertThat(recordWindows(20, 1, 5, 3)).endsWith(8, 8);
  }

  @Test
  void rareStallsChangeNothing() {
    assertThat(recordWindows(3, 1, 5000, 2)).containsOnly(8);
  }

  @Test
  void slowDiskAloneChangesNothing() {
    throttle.recordTransaction(-3_600_000_000L, nowNanos);
    assertThat(recordWindows(3, 30, 60, 10)).containsOnly(8);
  }

  @Test
  void limitExpiresWithoutTransactions() {
    assertThat(recordWindows(2, 1, 50, 3)).containsExactly(6, 4);
    nowNanos += BacklogThrottle.LIMIT_LIFETIME.toNanos() + 1;
    assertThat(throttle.getConnectionCount(nowNanos)).isEqualTo(8);
    assertThat(recordWindows(1, 1, 5, 3)).containsExactly(8);
  }

  /** Returns the connection count after each window, which has {@code slowCount} slow commits. */
  private List<Integer> recordWindows(
      int windowCount, long fastMillis, long slowMillis, int slowCount) {
    List<Integer> connectionCounts = new ArrayList<>();
    for (int window = 0; window < windowCount; window++) {
      for (int index = 0; index < BacklogThrottle.WINDOW_SAMPLE_COUNT; index++) {
        nowNanos += 50_000_000;
        throttle.recordTransaction(
            1_000_000 * (index < slowCount ? slowMillis : fastMillis), nowNanos);
      }
      connectionCounts.add(throttle.getConnectionCount(nowNanos));
    }
    return connectionCounts;
  }
}
