package org.rowship.replication.snapshot;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.segment.SnapshotRole;
import org.rowship.storage.log.ChunkReader;

/**
 * Reads a snapshot's changes from the log, in batches that never split the heads of a key. A key
 * can have any number of losers, so their values precede it as superseded losers. The heads then
 * have only the stamps, and their merge marks those entries as heads.
 */
final class SnapshotReader {
  static final int BATCH_BYTES = 512 << 10;

  private static final int MAX_KEY_BYTES = 16 << 10;

  private final ChunkReader chunks;
  private final UnaryOperator<List<Change>> conversion;
  private final LongConsumer progress;
  private final Deque<Change> decoded = new ArrayDeque<>();
  private long rowCount;

  /** The heads and missing bases of the last key, which are not yet in a batch. */
  private final List<Change> keyChanges = new ArrayList<>();

  private long keyBytes;
  private long maxMissingVersion;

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
    boolean hasValuesOfKey = false;
    while (byteCount < BATCH_BYTES) {
      Change next = peekChange();
      if (next == null || (!keyChanges.isEmpty() && !next.key().equals(keyChanges.get(0).key()))) {
        if (hasValuesOfKey || keyChanges.isEmpty()) {
          break;
        }
        byteCount += keyBytes;
        batch.addAll(keyChanges);
        keyChanges.clear();
        keyBytes = 0;
        maxMissingVersion = 0;
        continue;
      }
      decoded.remove();
      rowCount++;
      SnapshotRole role = SnapshotRole.of(next);
      if (role == SnapshotRole.SUPERSEDED_LOSER
          || (role == SnapshotRole.HEAD && isSurplusLoser(next))) {
        batch.add(SnapshotRole.SUPERSEDED_LOSER.assignTo(next));
        byteCount += next.getByteCount();
        if (role == SnapshotRole.HEAD) {
          keyChanges.add(next.withValues(next.schemaVersionId(), null));
          hasValuesOfKey = true;
        }
      } else {
        keyChanges.add(next);
        keyBytes += next.getByteCount();
        if (role == SnapshotRole.MISSING_BASE) {
          maxMissingVersion = Math.max(maxMissingVersion, next.stamp().version());
        }
      }
    }
    return batch;
  }

  /**
   * The winner comes first. A loser that a missing base could explain must not be logged as
   * superseded.
   */
  private boolean isSurplusLoser(Change head) {
    return keyBytes > MAX_KEY_BYTES
        && keyChanges.size() > 1
        && !head.isDelete()
        && head.stamp().version() >= maxMissingVersion
        && head.stamp().compareTo(keyChanges.get(0).stamp()) < 0;
  }

  private @Nullable Change peekChange() throws SQLException {
    while (decoded.isEmpty() && chunks.hasNextBlock()) {
      decoded.addAll(conversion.apply(chunks.readBlock()));
    }
    return decoded.peek();
  }
}
