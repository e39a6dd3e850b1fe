package org.rowship.replication.ship;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Lets one link at a time read and decode a block of a long backlog, and first the link that is
 * furthest behind. Links that compete for it therefore converge on one position, where they share
 * each block. A link that is slow or dead does not ask, and so delays no other. It is thread-safe.
 */
final class BacklogGate {
  private final Duration timeout;
  private final Queue<Long> waitingBacklogBytes = new PriorityQueue<>(Comparator.reverseOrder());
  private int holderCount;

  /** After {@code timeout}, a link enters beside the others, because its live changes wait too. */
  BacklogGate(Duration timeout) {
    this.timeout = timeout;
  }

  /**
   * Returns false once {@code isCached} holds, because another link has loaded the block. Otherwise
   * the caller must load it, and then call {@link #leave}.
   */
  synchronized boolean enter(long backlogBytes, BooleanSupplier isCached)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    waitingBacklogBytes.add(backlogBytes);
    try {
      while (!isCached.getAsBoolean()) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0
            || (holderCount == 0 && waitingBacklogBytes.element() == backlogBytes)) {
          holderCount++;
          return true;
        }
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      }
      return false;
    } finally {
      boolean wasFirst = waitingBacklogBytes.element() == backlogBytes;
      waitingBacklogBytes.remove(backlogBytes);
      if (wasFirst && holderCount == 0) {
        notifyAll();
      }
    }
  }

  synchronized void leave() {
    holderCount--;
    notifyAll();
  }
}
