package org.rowship.transfer;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.rowship.core.segment.Parcel;
import org.rowship.core.segment.StateHeader;
import org.rowship.core.shipping.EarlyMergeRule;

/** A state whose parts are arriving, and for which its merge waits. Thread-safe. */
final class IncomingState {
  private static final Duration PART_TIMEOUT = Duration.ofSeconds(10);

  private final EarlyMergeRule rule;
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
    partCount = loggedPartCount;
    rule = new EarlyMergeRule(getByteCount(), System.nanoTime());
  }

  synchronized StateHeader getHeader() {
    return header;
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

  /** Returns whether the link has closed before the last part, so that no merge will start. */
  synchronized boolean isAbandoned() {
    return isLinkClosed && !hasAllParts();
  }

  /** Waits until a merge may start, and returns false if the link has closed before that. */
  synchronized boolean awaitMergeable() throws InterruptedException {
    while (!hasAllParts() && !isLinkClosed) {
      if (!hasStalled && rule.mayStart(header, getByteCount(), System.nanoTime())) {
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
          || !rule.mayContinue(getByteCount(), System.nanoTime())) {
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

  synchronized long getByteCount() {
    return (long) partCount * Parcel.PART_BYTES;
  }
}
