package org.rowship.platform.task;

import java.time.Duration;

/** A point in time by the monotonic clock. */
public record Deadline(long nanos) {
  public static Deadline after(Duration timeout) {
    return new Deadline(System.nanoTime() + timeout.toNanos());
  }

  public static Deadline now() {
    return after(Duration.ZERO);
  }

  public boolean isExpired() {
    return System.nanoTime() - nanos >= 0;
  }
}
