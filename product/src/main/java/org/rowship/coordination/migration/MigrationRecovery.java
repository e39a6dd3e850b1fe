package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.SegmentLog;
import org.rowship.storage.store.DiscardedEntries;

/**
 * Reads a migration from the channel of the head office or a former one, if that is blocked for
 * lack of it. The head office may have lost its disk after sending the segment and before {@link
 * MigrationExchange} ran.
 */
public final class MigrationRecovery {
  private final Replication replication;
  private final SegmentLog log;
  private final Marks marks;
  private final Map<Integer, ChannelPosition> scannedPositions = new HashMap<>();

  public MigrationRecovery(Replication replication, SegmentLog log, Marks marks) {
    this.replication = replication;
    this.log = log;
    this.marks = marks;
  }

  /** Adds a copy of the migration to its transaction. Format 1 lists it for privileged roles. */
  static void publishCopy(Connection connection, int version) throws SQLException {
    Sql.update(
        connection,
        """
        INSERT INTO rowship.discarded_entry (version, table_id, table_name, row_key, row_values, edited_at)
        SELECT version, ?, ? || encode(encoded, 'base64'), '{}', '{}', now()
        FROM rowship.migration WHERE version = ?""",
        Change.MIGRATION_TABLE_ID,
        DiscardedEntries.COPY_PREFIX,
        version);
  }

  /** Reads each unapplied segment once. */
  void recoverMigrations(Connection connection, MigrationExchange exchange) throws SQLException {
    for (ChannelStatus blocked : replication.getBlockedChannels()) {
      int officeId = blocked.officeId();
      if ((officeId == replication.getTopology().getHead().id()
              || replication.getPromotions().getFormerHeadIds().contains(officeId))
          && MigrationStore.readPendingVersion(connection) == 0) {
        scanChannel(connection, exchange, officeId);
      }
    }
  }

  private void scanChannel(Connection connection, MigrationExchange exchange, int headId)
      throws SQLException {
    ChannelPosition scannedPosition = scannedPositions.getOrDefault(headId, ChannelPosition.START);
    int tableId =
        Sql.queryInt(
            connection,
            "SELECT table_id FROM rowship.replicated_table WHERE relation = 'rowship.discarded_entry'::regclass");
    ChannelPosition mark = marks.get(replication.getOfficeId()).getPosition(headId);
    ChannelCursor cursor =
        new ChannelCursor(
            log, headId, mark.position() > scannedPosition.position() ? mark : scannedPosition);
    for (LogEntry entry; (entry = cursor.peek()) != null; cursor.advance()) {
      Segment segment = entry.segment();
      List<Migration> copies = findCopies(segment.decodeBlock(), tableId);
      if (segment.chunkedPayload() != null) {
        ChunkReader reader = new ChunkReader(log.getStore(), segment.chunkedPayload());
        while (reader.hasNextBlock()) {
          copies.addAll(findCopies(reader.readBlock(), tableId));
        }
      }
      for (Migration migration : copies) {
        exchange.storeIfNext(connection, headId, migration);
      }
      scannedPositions.put(headId, entry.end());
    }
  }

  private static List<Migration> findCopies(List<Change> changes, int tableId) {
    List<Migration> copies = new ArrayList<>();
    for (Change change : changes) {
      byte[] image = change.values();
      if (change.key().tableId() != tableId || image == null) {
        continue;
      }
      String copy = DiscardedEntries.findMigrationCopy(image);
      if (copy != null) {
        byte[] encoded = Base64.getMimeDecoder().decode(copy);
        copies.add(Json.decode(encoded, Migration.class));
      }
    }
    return copies;
  }
}
