package org.rowship.transfer;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.rowship.core.segment.Parcel;
import org.rowship.core.segment.StateHeader;

/**
 * A state whose parts are arriving. Its merge holds locks, so it starts before the last part only
 * while the parts arrive about as fast as they can be merged. Thread-safe.
 */
final class IncomingState {
  private static final double MIN_START_BYTES_PER_SECOND = 3e6;
  private static final double MIN_CONTINUE_BYTES_PER_SECOND = 1.5e6;
  private static final Duration MIN_MEASURED_TIME = Duration.ofSeconds(1);
  private static final Duration PART_TIMEOUT = Duration.ofSeconds(10);

  private final long startNanos = System.nanoTime();
  private final int initialPartCount;
  private StateHeader header;
  private int partCount;
  private boolean isLinkClosed;
  private boolean hasStalled;

  /** Rolls back a merge that has started before the last part, which is no failure of the merge. */
  @SuppressWarnings("serial")
  static final class StalledException extends SQLException {
    StalledException(int partIndex) {
      super("part " + partIndex + " of the state did not arrive in time");
    }
  }

  IncomingState(StateHeader header, int loggedPartCount) {
    this.header = header;
    initialPartCount = loggedPartCount;
    partCount = loggedPartCount;
  }

  synchronized StateHeader getHeader() {
    return header;
  }

  synchronized int getPartCount() {
    return partCount;
  }

  synchronized void recordParts(StateHeader latest, int loggedPartCount) {
    if (latest.parcel().id() == header.parcel().id() && !isLinkClosed && !hasAllParts()) {
      header = latest;
      partCount = loggedPartCount;
      notifyAll();
    }
  }

  synchronized void recordClosedLink() {
    isLinkClosed = true;
    notifyAll();
  }

  /** Waits until a merge may start, and returns false if the link has closed before that. */
  synchronized boolean awaitMergeable() throws InterruptedException {
    while (!hasAllParts() && !isLinkClosed) {
      if (!hasStalled
          && System.nanoTime() - startNanos > MIN_MEASURED_TIME.toNanos()
          && getBytesPerSecond() >= MIN_START_BYTES_PER_SECOND) {
        return true;
      }
      wait();
    }
    return hasAllParts();
  }

  /**
   * Waits until the part {@code index} is in the log, and returns false if the state ends before
   * it.
   */
  synchronized boolean awaitPart(int index) throws StalledException {
    long deadlineNanos = System.nanoTime() + PART_TIMEOUT.toNanos();
    while (index >= partCount && !hasAllParts()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (isLinkClosed
          || remainingNanos <= 0
          || getBytesPerSecond() < MIN_CONTINUE_BYTES_PER_SECOND) {
        hasStalled = true;
        throw new StalledException(index);
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new StalledException(index);
      }
    }
    return !header.isComplete() || index < header.parcel().partCount();
  }

  private boolean hasAllParts() {
    return header.isComplete() && partCount >= header.parcel().partCount();
  }

  private double getBytesPerSecond() {
    return 1e9
        * (partCount - initialPartCount)
        * Parcel.PART_BYTES
        / (System.nanoTime() - startNanos);
  }
}
