package org.rowship.replication.snapshot;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.SnapshotHeader;

/** A snapshot whose chunks are arriving. Thread-safe. */
public final class IncomingSnapshot {
  private SnapshotHeader header;
  private int chunkCount;
  private boolean isLinkClosed;
  private boolean isAbandoned;
  private boolean isMerged;
  private final int firstChunkCount;
  private final Stopwatch sinceStart;

  IncomingSnapshot(SnapshotHeader header, int loggedChunkCount, Ticker ticker) {
    this.header = header;
    sinceStart = Stopwatch.createStarted(ticker);
    firstChunkCount = loggedChunkCount;
    chunkCount = loggedChunkCount;
  }

  public synchronized SnapshotHeader getHeader() {
    return header;
  }

  /** Returns a header for only the chunks that are in this office's log. */
  synchronized SnapshotHeader getLoggedPrefix() {
    ChunkedPayload payload = header.chunkedPayload();
    int count = Math.min(chunkCount, payload.chunkCount());
    return hasAllChunks()
        ? header
        : header.withContent(
            header.rowCount() * count / Math.max(1, payload.chunkCount()),
            new ChunkedPayload(payload.id(), count, (long) count * ChunkedPayload.CHUNK_BYTES),
            false);
  }

  synchronized long getByteCount() {
    return (long) chunkCount * ChunkedPayload.CHUNK_BYTES;
  }

  /** Extrapolates the rate so far. The result is infinite before the second chunk. */
  synchronized double estimateSecondsLeft() {
    double receivedBytes = (double) (chunkCount - firstChunkCount) * ChunkedPayload.CHUNK_BYTES;
    return Math.max(1, header.getExpectedByteCount() - getByteCount())
        / receivedBytes
        * (sinceStart.elapsed().toMillis() + 1)
        / 1000;
  }

  /**
   * Resumes the snapshot after a closed link. Returns false if {@code latest} cannot continue it.
   */
  synchronized boolean tryRecordChunks(SnapshotHeader latest, int loggedChunkCount) {
    if (latest.chunkedPayload().id() != header.chunkedPayload().id() || isAbandoned) {
      return false;
    } else if (!hasAllChunks()) {
      header = latest;
      chunkCount = loggedChunkCount;
      isLinkClosed = false;
      notifyAll();
    }
    return true;
  }

  synchronized void recordClosedLink() {
    isLinkClosed = true;
    notifyAll();
  }

  /**
   * Returns whether the link has closed before the last chunk, and the transfer has not resumed.
   */
  public synchronized boolean isInterrupted() {
    return isLinkClosed && !hasAllChunks();
  }

  /** Prevents an interrupted snapshot from resuming. */
  public synchronized void abandon() {
    isAbandoned = true;
    notifyAll();
  }

  /** Returns once the snapshot is abandoned, or else after {@code timeout}. */
  synchronized void awaitAbandonment(Duration timeout) throws InterruptedException {
    Stopwatch waitTime = Stopwatch.createStarted();
    while (!isAbandoned && waitTime.elapsed().compareTo(timeout) < 0) {
      TimeUnit.NANOSECONDS.timedWait(this, timeout.minus(waitTime.elapsed()).toNanos());
    }
  }

  /** Follows the commit of its merge. */
  public synchronized void recordMerge() {
    isMerged = true;
  }

  synchronized boolean isMerged() {
    return isMerged;
  }

  synchronized boolean isAbandoned() {
    return isAbandoned;
  }

  /**
   * Waits until the chunk {@code index} is in the log, and returns false if the snapshot ends
   * before it. Abandons a snapshot that stays interrupted for {@code resumeTimeout}.
   */
  synchronized boolean awaitChunk(int index, Duration resumeTimeout) throws SQLException {
    Stopwatch sinceClose = Stopwatch.createStarted();
    while (index >= chunkCount && !hasAllChunks()) {
      isAbandoned |= isLinkClosed && sinceClose.elapsed().compareTo(resumeTimeout) >= 0;
      if (isAbandoned) {
        throw new SQLException(
            "the link closed before chunk " + index + " of the snapshot arrived");
      } else if (!isLinkClosed) {
        sinceClose.reset().start();
      }
      try {
        wait(1000);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        isAbandoned = true;
      }
    }
    return !header.isComplete() || index < header.chunkedPayload().chunkCount();
  }

  public synchronized boolean hasAllChunks() {
    return header.isComplete() && chunkCount >= header.chunkedPayload().chunkCount();
  }
}
