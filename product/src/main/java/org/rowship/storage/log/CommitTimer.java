package org.rowship.storage.log;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.rowship.core.topology.Office;
import org.rowship.platform.task.RateLimiter;
import org.rowship.platform.task.Signal;

/**
 * Decides when the log commits, and which commits end a round, after which the applier and the
 * children get the new entries. The head office has one round in each interval, and every other
 * office when its parent's rows arrive. So a change waits on its way up the tree, and not again on
 * its way down. An intermediate commit, which only the parent gets, halves a long wait on the way
 * up.
 */
public final class CommitTimer {
  /** A commit of this size costs little for each row, so it waits for nothing. */
  private static final int FULL_BATCH_BYTES = 192 << 10;

  private static final double MIN_INTERVAL_COUNT = 0.5;
  private static final long MIN_SPLIT_INTERVAL_NANOS = 16_000_000;

  /** Longer than the parent's interval, so that it ends only if the parent sends nothing. */
  private static final double CHILD_INTERVAL_COUNT = 1.5;

  private final RateLimiter rateLimiter;
  private final IntSupplier parentId;
  private final Signal signal = new Signal();
  private final AtomicLong queuedBytes = new AtomicLong();
  private volatile boolean hasParentRows;
  private boolean hasIntermediateCommit;

  /**
   * @param parentId gives {@link Office#NONE} at the head office
   */
  public CommitTimer(BooleanSupplier isCatchingUp, IntSupplier parentId) {
    rateLimiter = new RateLimiter(isCatchingUp, System.nanoTime());
    this.parentId = parentId;
  }

  void recordQueued(int sourceId, long byteCount) {
    boolean isFromParent = byteCount > 0 && sourceId == parentId.getAsInt();
    if (isFromParent) {
      hasParentRows = true;
    }
    if (queuedBytes.addAndGet(byteCount) >= FULL_BATCH_BYTES || isFromParent) {
      signal.notifyWaiter();
    }
  }

  void expediteCommits() {
    rateLimiter.expediteTransactions(System.nanoTime());
  }

  /** Records that the writer has taken requests of {@code byteCount} bytes from its queue. */
  void recordTaken(long byteCount) {
    queuedBytes.addAndGet(-byteCount);
  }

  /** Records an iteration of the writer, which may have had no entry to commit. */
  void recordCommit(List<LogEntry> entries, boolean endsRound) {
    long nowNanos = System.nanoTime();
    rateLimiter.recordRows(
        entries.stream().mapToLong(entry -> entry.segment().rowCount()).sum(), nowNanos);
    boolean hasEntries = hasIntermediateCommit || !entries.isEmpty();
    if (hasEntries && endsRound) {
      rateLimiter.recordStart(nowNanos);
    }
    hasIntermediateCommit = hasEntries && !endsRound;
  }

  /** Returns whether the round must end even if no further request arrives. */
  boolean hasIntermediateCommit() {
    return hasIntermediateCommit;
  }

  /** Returns when the next commit may start. */
  void awaitCommitTime() throws InterruptedException {
    double intervalCount = parentId.getAsInt() == Office.NONE ? 1 : CHILD_INTERVAL_COUNT;
    if (queuedBytes.get() < FULL_BATCH_BYTES && !allowsIntermediateCommit()) {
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

  /** Forgets the arrivals that the next commit takes, and returns whether it ends the round. */
  boolean beginCommit() {
    signal.clear();
    boolean endsRound =
        hasParentRows
            || queuedBytes.get() >= FULL_BATCH_BYTES
            || !allowsIntermediateCommit()
            || rateLimiter.getRemainingNanos(CHILD_INTERVAL_COUNT, System.nanoTime()) <= 0;
    if (endsRound) {
      hasParentRows = false;
    }
    return endsRound;
  }

  private boolean allowsIntermediateCommit() {
    return !hasIntermediateCommit
        && parentId.getAsInt() != Office.NONE
        && rateLimiter.getIntervalNanos(System.nanoTime()) >= MIN_SPLIT_INTERVAL_NANOS;
  }
}
