package org.rowship.platform.task;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * The delay between the attempts of work that keeps failing. It grows to a multiple of an attempt's
 * duration, so cheap attempts stay frequent and expensive ones leave the resources to other work.
 */
public final class RetryDelay {
  private static final Duration MAX_DELAY = Duration.ofMinutes(1);
  private static final int MAX_DURATION_FACTOR = 9;

  private final Duration minDelay;
  private int failureCount;

  public RetryDelay(Duration minDelay) {
    this.minDelay = minDelay;
  }

  /** Returns the delay before the next attempt. */
  public Duration recordFailure(Duration attemptDuration) {
    Duration delay = attemptDuration.multipliedBy(Math.min(failureCount++, MAX_DURATION_FACTOR));
    return Comparators.max(minDelay, Comparators.min(delay, MAX_DELAY));
  }

  public void recordSuccess() {
    failureCount = 0;
  }
}
