package org.rowship.replication.snapshot;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.subset.Subscription;
import org.rowship.storage.log.ChunkWriter;

/** Stores the blocks of one snapshot, which several threads encode, and reports its growth. */
final class SnapshotOutput {
  private static final int CHUNKS_PER_REPORT = 16;

  private final ChunkWriter chunks;
  private final Consumer<SnapshotHeader> listener;
  private final Subscription subscription;
  private final int maxQueuedChunkCount;
  private SnapshotHeader header;
  private long rowCount;

  /** Filtered changes that do not fill a block yet. All threads share them, to bound the memory. */
  private List<Change> pendingChanges = new ArrayList<>();

  private long pendingByteCount;

  SnapshotOutput(
      ChunkWriter chunks,
      int maxQueuedChunkCount,
      SnapshotHeader first,
      Consumer<SnapshotHeader> listener) {
    subscription = first.subscription();
    this.chunks = chunks;
    this.maxQueuedChunkCount = maxQueuedChunkCount;
    this.listener = listener;
    header = first;
    listener.accept(first);
  }

  Subscription getSubscription() {
    return subscription;
  }

  /** Writes a block once the changes of this call and of earlier ones fill it. */
  void addChanges(List<Change> changes) throws InterruptedException {
    writeBlock(takeChanges(changes, BlockCodec.TARGET_BYTES));
  }

  /** Writes the changes that {@link #addChanges} has kept. */
  void flush() throws InterruptedException {
    writeBlock(takeChanges(List.of(), 0));
  }

  void writeBlock(List<Change> changes) throws InterruptedException {
    if (!changes.isEmpty()) {
      appendBlock(BlockCodec.encode(changes), changes.size());
    }
  }

  SnapshotHeader finish() throws InterruptedException {
    flush();
    return header.withContent(rowCount, chunks.finish(), true);
  }

  private synchronized List<Change> takeChanges(List<Change> added, long minByteCount) {
    pendingChanges.addAll(added);
    pendingByteCount += Change.sumByteCounts(added);
    if (pendingByteCount < minByteCount) {
      return List.of();
    }
    List<Change> taken = pendingChanges;
    pendingChanges = new ArrayList<>();
    pendingByteCount = 0;
    return taken;
  }

  private synchronized void appendBlock(byte[] block, int changeCount) throws InterruptedException {
    chunks.writeBlock(block);
    chunks.awaitQueuedChunks(maxQueuedChunkCount);
    rowCount += changeCount;
    ChunkedPayload prefix = chunks.getLoggedPrefix();
    if (prefix.chunkCount() >= header.chunkedPayload().chunkCount() + CHUNKS_PER_REPORT) {
      header = header.withContent(rowCount, prefix, false);
      listener.accept(header);
    }
  }
}
