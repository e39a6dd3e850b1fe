package org.rowship.platform.task;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Wakes one thread. Several notifications before it waits count as one. */
public final class Signal {
  private final Semaphore permits = new Semaphore(0);

  public void notifyWaiter() {
    if (permits.availablePermits() == 0) {
      permits.release();
    }
  }

  /** Returns whether a notification was pending. */
  public boolean clear() {
    return permits.drainPermits() > 0;
  }

  public void await(Duration timeout) throws InterruptedException {
    if (permits.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      permits.drainPermits();
    }
  }
}
