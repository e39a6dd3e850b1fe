package org.rowship.cluster.process;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for conditions that another process brings about. */
public final class Polling {
  private static final long MAX_INTERVAL_MS = 100;

  private Polling() {}

  /** A condition that is tested repeatedly. */
  @FunctionalInterface
  public interface Condition {
    boolean test() throws IOException;
  }

  /** Throws an error that names {@code description} after {@code timeout}. */
  public static void waitUntil(String description, Duration timeout, Condition condition)
      throws IOException {
    if (!pollUntil(timeout, condition)) {
      throw new IOException(
          "timed out after " + timeout.toSeconds() + " s waiting for " + description);
    }
  }

  /** Returns false if {@code condition} does not hold within {@code timeout}. */
  public static boolean pollUntil(Duration timeout, Condition condition) throws IOException {
    long startNanos = System.nanoTime();
    for (long intervalMs = 2;
        !condition.test();
        intervalMs *= intervalMs < MAX_INTERVAL_MS ? 2 : 1) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      try {
        Thread.sleep(Math.min(intervalMs, MAX_INTERVAL_MS));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted");
      }
    }
    return true;
  }
}
