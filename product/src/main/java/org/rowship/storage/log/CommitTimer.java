package org.rowship.storage.log;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.rowship.core.topology.Office;
import org.rowship.platform.task.RateLimiter;
import org.rowship.platform.task.Signal;

/**
 * Decides when the log commits. The head office commits once in each interval, and every other
 * office when its parent's rows arrive. So a change waits for a batch on its way up the tree, and
 * not again on its way down.
 */
public final class CommitTimer {
  /** A commit of this size costs little for each row, so it waits for nothing. */
  private static final int FULL_BATCH_BYTES = 192 << 10;

  private static final double MIN_INTERVAL_COUNT = 0.5;

  /** Longer than the parent's interval, so that it ends only if the parent sends nothing. */
  private static final double CHILD_INTERVAL_COUNT = 1.5;

  private final RateLimiter rateLimiter;
  private final IntSupplier parentId;
  private final Signal signal = new Signal();
  private final AtomicLong queuedBytes = new AtomicLong();

  /**
   * @param parentId gives {@link Office#NONE} at the head office
   */
  public CommitTimer(BooleanSupplier isCatchingUp, IntSupplier parentId) {
    rateLimiter = new RateLimiter(isCatchingUp, System.nanoTime());
    this.parentId = parentId;
  }

  void recordQueued(int sourceId, long byteCount) {
    if (queuedBytes.addAndGet(byteCount) >= FULL_BATCH_BYTES
        || (byteCount > 0 && sourceId == parentId.getAsInt())) {
      signal.notifyWaiter();
    }
  }

  /** Records that the writer has taken requests of {@code byteCount} bytes from its queue. */
  void recordTaken(long byteCount) {
    queuedBytes.addAndGet(-byteCount);
  }

  void recordCommit(long rowCount) {
    rateLimiter.recordRows(rowCount, System.nanoTime());
    rateLimiter.recordStart(System.nanoTime());
  }

  /** Returns when the next commit may start. */
  void awaitCommitTime() throws InterruptedException {
    double intervalCount = parentId.getAsInt() == Office.NONE ? 1 : CHILD_INTERVAL_COUNT;
    if (queuedBytes.get() < FULL_BATCH_BYTES) {
      signal.await(
          Duration.ofNanos(rateLimiter.getRemainingNanos(intervalCount, System.nanoTime())));
    }
    for (long nanos;
        queuedBytes.get() < FULL_BATCH_BYTES
            && (nanos = rateLimiter.getRemainingNanos(MIN_INTERVAL_COUNT, System.nanoTime()))
                > 0; ) {
      signal.await(Duration.ofNanos(nanos));
    }
  }

  /** Forgets the arrivals so far, since the commit that is about to start takes them. */
  void reset() {
    signal.clear();
  }
}
