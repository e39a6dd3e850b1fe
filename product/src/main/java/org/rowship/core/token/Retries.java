package org.rowship.core.token;

/** When a request or recall is repeated, and how long its receiver keeps it. */
final class Retries {
  private static final int MIN_INTERVAL_MILLIS = 400;

  /** Limits repetitions to 100 a second for each pair of offices, so a slow link carries rows. */
  private static final int INTERVAL_MILLIS_PER_KEY = 10;

  private static final int INTERVALS_PER_LEASE = 5;

  private Retries() {}

  static int getIntervalMillis(int keyCount) {
    return Math.max(MIN_INTERVAL_MILLIS, INTERVAL_MILLIS_PER_KEY * keyCount);
  }

  /** Only a repetition is answered, so a receiver counts as silent no sooner than this. */
  static int getAnswerTimeoutMillis(int keyCount) {
    return getIntervalMillis(keyCount) * 3 / 2;
  }

  static int getLeaseMillis(int keyCount) {
    return INTERVALS_PER_LEASE * getIntervalMillis(keyCount);
  }
}
