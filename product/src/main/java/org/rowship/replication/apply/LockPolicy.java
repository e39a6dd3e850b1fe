package org.rowship.replication.apply;

import java.time.Duration;

/**
 * How long an apply transaction waits for an application's lock. It gives way long before
 * PostgreSQL's deadlock check could choose the application as its victim, and waits longer after
 * each failure so that a hot row cannot starve it.
 *
 * @param locksTables whether it first blocks all writers, which only a streamed transaction does
 */
record LockPolicy(int timeoutMillis, boolean locksTables) {
  static final int FIRST_TIMEOUT_MILLIS = 25;

  private static final int MAX_TIMEOUT_MILLIS = 400;
  private static final int ESCALATION_STEP_COUNT = 6;
  private static final int STREAM_ESCALATION_INTERVAL = 32;
  private static final long MAX_RETRY_DELAY_MILLIS = 250;

  /** Repeats the escalation, so a lock that is held for hours mostly meets the short timeouts. */
  static LockPolicy forBatch(int failureCount) {
    int step = failureCount < 2 * ESCALATION_STEP_COUNT ? failureCount : failureCount % 20 - 15;
    return new LockPolicy(
        Math.min(MAX_TIMEOUT_MILLIS, FIRST_TIMEOUT_MILLIS << Math.max(0, step - 1)), false);
  }

  /**
   * A long transaction that keeps meeting applications' locks can finish only if they wait. If that
   * fails too, one lock is held for long, and asking again would stall all writers in vain.
   */
  static LockPolicy forStream(int lockFailureCount) {
    return new LockPolicy(
        MAX_TIMEOUT_MILLIS,
        lockFailureCount < STREAM_ESCALATION_INTERVAL / 4
            ? lockFailureCount >= 3 && lockFailureCount % 2 == 1
            : lockFailureCount % STREAM_ESCALATION_INTERVAL == 0);
  }

  static Duration getRetryDelay(int failureCount) {
    return Duration.ofMillis(
        failureCount <= 1 ? 0 : Math.min(MAX_RETRY_DELAY_MILLIS, 1L << Math.min(failureCount, 10)));
  }
}
