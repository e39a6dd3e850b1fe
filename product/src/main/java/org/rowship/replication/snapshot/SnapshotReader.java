package org.rowship.replication.snapshot;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.rowship.core.change.Change;
import org.rowship.storage.log.ChunkReader;

/** Reads a snapshot's changes from the log, in batches that never split the changes of a key. */
final class SnapshotReader {
  private static final int BATCH_BYTES = 512 << 10;

  private final ChunkReader chunks;
  private final UnaryOperator<List<Change>> conversion;
  private final LongConsumer progress;
  private final Deque<Change> decoded = new ArrayDeque<>();
  private long rowCount;

  SnapshotReader(
      ChunkReader chunks, UnaryOperator<List<Change>> conversion, LongConsumer progress) {
    this.chunks = chunks;
    this.conversion = conversion;
    this.progress = progress;
  }

  /** Waits for the chunks that it needs. The result is empty at the end. */
  List<Change> readBatch() throws SQLException {
    progress.accept(rowCount);
    List<Change> batch = new ArrayList<>();
    long byteCount = 0;
    while (!decoded.isEmpty() || chunks.hasNextBlock()) {
      Change next = decoded.peek();
      if (next == null) {
        decoded.addAll(conversion.apply(chunks.readBlock()));
      } else if (byteCount > BATCH_BYTES && !next.key().equals(batch.get(batch.size() - 1).key())) {
        break;
      } else {
        batch.add(decoded.remove());
        byteCount += next.getByteCount();
      }
    }
    rowCount += batch.size();
    return batch;
  }
}
