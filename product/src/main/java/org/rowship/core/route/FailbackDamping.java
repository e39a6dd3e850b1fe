package org.rowship.core.route;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Doubles the failback delay whenever an office must leave an uplink soon after returning to it.
 */
final class FailbackDamping {
  private static final Duration STABLE_DURATION = Duration.ofMinutes(10);
  private static final int MAX_FACTOR = 32;

  private int factor = 1;
  private @Nullable Duration returnTime;

  int getFactor() {
    return factor;
  }

  void recordFailback(Duration now) {
    returnTime = now;
  }

  void recordFailover(Duration now) {
    if (returnTime != null) {
      boolean wasStable = now.minus(returnTime).compareTo(STABLE_DURATION) >= 0;
      factor = wasStable ? 1 : Math.min(MAX_FACTOR, 2 * factor);
      returnTime = null;
    }
  }
}
