package org.rowship.replication.snapshot;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.EarlyMergeRule;

/** A state whose chunks are arriving, and for which its merge waits. Thread-safe. */
final class IncomingSnapshot {
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(10);

  private final EarlyMergeRule rule;
  private SnapshotHeader header;
  private int chunkCount;
  private boolean isLinkClosed;
  private boolean hasStalled;

  /**
   * Rolls back a merge that has started before the last chunk, which is no failure of the merge.
   */
  @SuppressWarnings("serial")
  static final class StalledException extends SQLException {
    StalledException(int chunkIndex) {
      super("part " + chunkIndex + " of the state did not arrive in time");
    }
  }

  IncomingSnapshot(SnapshotHeader header, int loggedChunkCount) {
    this.header = header;
    chunkCount = loggedChunkCount;
    rule = new EarlyMergeRule(getByteCount(), System.nanoTime());
  }

  synchronized SnapshotHeader getHeader() {
    return header;
  }

  synchronized void recordChunks(SnapshotHeader latest, int loggedChunkCount) {
    if (latest.chunkedPayload().id() == header.chunkedPayload().id()
        && !isLinkClosed
        && !hasAllChunks()) {
      header = latest;
      chunkCount = loggedChunkCount;
      notifyAll();
    }
  }

  synchronized void recordClosedLink() {
    isLinkClosed = true;
    notifyAll();
  }

  /** Returns whether the link has closed before the last chunk, so that no merge will start. */
  synchronized boolean isAbandoned() {
    return isLinkClosed && !hasAllChunks();
  }

  /** Waits until a merge may start, and returns false if the link has closed before that. */
  synchronized boolean awaitMergeable() throws InterruptedException {
    while (!hasAllChunks() && !isLinkClosed) {
      if (!hasStalled && rule.mayStart(header, getByteCount(), System.nanoTime())) {
        return true;
      }
      wait();
    }
    return hasAllChunks();
  }

  /**
   * Waits until the chunk {@code index} is in the log, and returns false if the state ends before
   * it.
   */
  synchronized boolean awaitChunk(int index) throws StalledException {
    long deadlineNanos = System.nanoTime() + CHUNK_TIMEOUT.toNanos();
    while (index >= chunkCount && !hasAllChunks()) {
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
    return !header.isComplete() || index < header.chunkedPayload().chunkCount();
  }

  private boolean hasAllChunks() {
    return header.isComplete() && chunkCount >= header.chunkedPayload().chunkCount();
  }

  synchronized long getByteCount() {
    return (long) chunkCount * ChunkedPayload.CHUNK_BYTES;
  }
}
