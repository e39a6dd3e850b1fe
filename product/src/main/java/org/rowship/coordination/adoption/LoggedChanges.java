package org.rowship.coordination.adoption;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.PostgresSegmentStore;
import org.rowship.storage.log.SegmentStore;

/** Reads changes from the log by their IDs, inside the caller's transaction. */
final class LoggedChanges {
  private static final int PAGE_ENTRY_COUNT = 1000;

  private LoggedChanges() {}

  /**
   * Passes on the changes that {@code selector} keeps of each segment's IDs. Returns all IDs that
   * it has kept, which include gaps.
   */
  static VersionVector forEachBlock(
      Connection connection,
      Set<Integer> channels,
      UnaryOperator<VersionVector> selector,
      ChunkReader.BlockConsumer<SQLException> consumer)
      throws SQLException {
    SegmentStore store = new PostgresSegmentStore(connection);
    VersionVector.Builder found = new VersionVector.Builder();
    for (int channel : channels) {
      List<LogEntry> entries;
      long position = 0;
      do {
        entries = store.readEntries(channel, position, PAGE_ENTRY_COUNT, BlockCodec.TARGET_BYTES);
        for (LogEntry entry : entries) {
          VersionVector selected = selector.apply(entry.segment().getVersionVector());
          if (!selected.isEmpty()) {
            found.add(selected);
            ChunkReader.forEachBlock(
                store,
                entry.segment(),
                block ->
                    consumer.accept(
                        block.stream().filter(change -> selected.contains(change.id())).toList()));
          }
          position = entry.end().position();
        }
      } while (!entries.isEmpty());
    }
    return found.build();
  }
}
