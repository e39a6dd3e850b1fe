package org.rowship.replication.snapshot;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.subset.Scope;
import org.rowship.core.subset.Subscription;
import org.rowship.core.subset.TableScopes;
import org.rowship.storage.log.ChunkWriter;

/** Stores the blocks of one snapshot, which several threads encode, and reports its growth. */
final class SnapshotOutput {
  private static final int CHUNKS_PER_REPORT = 16;

  private final ChunkWriter chunks;
  private final Consumer<SnapshotHeader> listener;
  private final Subscription subscription;
  private final TableScopes scopes;
  private SnapshotHeader header;
  private long rowCount;

  /** Collects one thread's changes into blocks. */
  final class Buffer {
    private final List<Change> changes = new ArrayList<>();
    private long byteCount;

    /** Drops a change whose key is outside the snapshot's subscription. */
    void addChange(Change change) throws InterruptedException {
      if (subscription.isPartial()
          && !subscription.holdsKey(
              change.key(), Objects.requireNonNullElse(scopes.findScope(change), Scope.SHARED))) {
        return;
      }
      changes.add(change);
      byteCount += change.getByteCount();
      if (byteCount > BlockCodec.TARGET_BYTES) {
        flush();
      }
    }

    void flush() throws InterruptedException {
      if (!changes.isEmpty()) {
        writeBlock(BlockCodec.encode(changes), changes.size());
        changes.clear();
        byteCount = 0;
      }
    }
  }

  SnapshotOutput(
      ChunkWriter chunks,
      SnapshotHeader first,
      TableScopes scopes,
      Consumer<SnapshotHeader> listener) {
    subscription = first.subscription();
    this.scopes = scopes;
    this.chunks = chunks;
    this.listener = listener;
    header = first;
    listener.accept(first);
  }

  SnapshotHeader finish() throws InterruptedException {
    return header.withContent(rowCount, chunks.finish(), true);
  }

  private synchronized void writeBlock(byte[] block, int changeCount) throws InterruptedException {
    chunks.writeBlock(block);
    rowCount += changeCount;
    ChunkedPayload prefix = chunks.getLoggedPrefix();
    if (prefix.chunkCount() >= header.chunkedPayload().chunkCount() + CHUNKS_PER_REPORT) {
      header = header.withContent(rowCount, prefix, false);
      listener.accept(header);
    }
  }
}
