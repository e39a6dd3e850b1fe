package org.rowship.operations.status;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Repeats database work periodically and on request. It has a thread of its own, so that a database
 * that does not respond delays a request only by its timeout.
 */
final class UpdateLoop {
  private final Semaphore requests = new Semaphore(0);
  private volatile CountDownLatch nextPass = new CountDownLatch(1);

  @FunctionalInterface
  interface Update {
    void run(boolean isRequested) throws SQLException;
  }

  /** Runs until it is interrupted or {@code update} fails. */
  void run(Duration interval, Update update) throws SQLException, InterruptedException {
    boolean isRequested = true;
    while (true) {
      CountDownLatch pass = nextPass;
      nextPass = new CountDownLatch(1);
      update.run(isRequested);
      pass.countDown();
      isRequested = requests.tryAcquire(interval.toMillis(), TimeUnit.MILLISECONDS);
      requests.drainPermits();
    }
  }

  /** Returns after an update that started after the call, or after {@code timeout}. */
  void requestUpdate(Duration timeout) throws InterruptedException {
    CountDownLatch pass = nextPass;
    requests.release();
    boolean unused = pass.await(timeout.toMillis(), TimeUnit.MILLISECONDS);
  }
}
