package org.rowship.testing;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;

/** Waits for what other processes do. */
public final class Waits {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private Waits() {}

  /** A check that throws while it does not hold. */
  @FunctionalInterface
  public interface Assertion {
    void run() throws Exception;
  }

  /** Repeats {@code assertion} until it passes, and reports its last failure after the timeout. */
  public static void waitUntilAsserted(Assertion assertion) {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        assertion.run();
        return;
      } catch (Exception | AssertionError e) {
        if (System.nanoTime() - startNanos > TestCluster.TIMEOUT.toNanos()) {
          throw new AssertionError("still failing after " + TestCluster.TIMEOUT + ": " + e, e);
        }
      }
      Uninterruptibles.sleepUninterruptibly(INTERVAL);
    }
  }
}
