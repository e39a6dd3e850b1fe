package org.rowship.replication.snapshot;

import java.sql.SQLException;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.SnapshotHeader;

/** A snapshot whose chunks are arriving. Thread-safe. */
public final class IncomingSnapshot {
  private SnapshotHeader header;
  private int chunkCount;
  private boolean isLinkClosed;

  IncomingSnapshot(SnapshotHeader header, int loggedChunkCount) {
    this.header = header;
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

  /** Returns whether the link has closed before the last chunk. */
  public synchronized boolean isAbandoned() {
    return isLinkClosed && !hasAllChunks();
  }

  /**
   * Waits until the chunk {@code index} is in the log, and returns false if the snapshot ends
   * before it.
   */
  synchronized boolean awaitChunk(int index) throws SQLException {
    while (index >= chunkCount && !hasAllChunks()) {
      if (isLinkClosed) {
        throw new SQLException(
            "the link closed before chunk " + index + " of the snapshot arrived");
      }
      try {
        wait();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        isLinkClosed = true;
      }
    }
    return !header.isComplete() || index < header.chunkedPayload().chunkCount();
  }

  public synchronized boolean hasAllChunks() {
    return header.isComplete() && chunkCount >= header.chunkedPayload().chunkCount();
  }
}
