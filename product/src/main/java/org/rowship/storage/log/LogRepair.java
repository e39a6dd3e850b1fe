package org.rowship.storage.log;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.segment.Segment;
import org.rowship.core.topology.Office;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Clears the log entries that fail their checksums. A reader only records the damage and ends the
 * agent's session, because the log's version vector can shrink only before it is loaded. Neighbors
 * then send the unapplied changes again, and get the applied ones in a snapshot.
 */
public final class LogRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);
  private static final int READ_COUNT = 1000;
  private static final int READ_BYTES = 1 << 20;

  private LogRepair() {}

  /**
   * Returns a listener that fails {@code tasks} and the reader. {@code connection} must
   * auto-commit.
   */
  public static PostgresSegmentStore.DamageListener createListener(
      Connection connection, TaskGroup tasks) {
    return (channel, payloadId, cause) -> {
      Sql.update(
          connection, "INSERT INTO rowship.log_damage VALUES (?, ?::int8)", channel, payloadId);
      tasks.fail(cause);
      throw cause;
    };
  }

  /** Takes an auto-commit connection. Nothing else may use the log. */
  public static void repairChannels(Connection connection, int officeId) throws SQLException {
    for (int channel : Sql.queryInts(connection, "SELECT DISTINCT lane FROM rowship.log_damage")) {
      Sql.execute(connection, "BEGIN");
      repairChannel(
          connection, channel, new Marks(connection).get(officeId).getPosition(channel).position());
      Sql.update(connection, "DELETE FROM rowship.log_damage WHERE lane = ?", channel);
      Sql.execute(connection, "COMMIT");
    }
  }

  private static void repairChannel(Connection connection, int channel, long appliedPosition)
      throws SQLException {
    List<Long> damagedPositions =
        Sql.queryLongs(
            connection,
            "SELECT position FROM rowship.segment JOIN rowship.log_damage USING (lane, parcel_id) WHERE lane = ?",
            channel);
    VersionVector applied = VersionVectorStore.APPLIED.read(connection).filterOffice(channel);
    VersionVector.Builder retained = new VersionVector.Builder();
    PostgresSegmentStore store = new PostgresSegmentStore(connection);
    List<Integer> finalSourceIds =
        Sql.queryInts(
            connection, "SELECT id FROM rowship.office WHERE retired UNION SELECT ?", Office.NONE);
    boolean followsGap = false;
    int clearedCount = 0;
    long position = 0;
    List<PostgresSegmentStore.StoredEntry> page;
    do {
      page = store.readStoredEntries(channel, position, READ_COUNT, READ_BYTES);
      for (PostgresSegmentStore.StoredEntry entry : page) {
        position = entry.end().position();
        Segment segment = entry.segment();
        boolean isDamaged = segment == null || damagedPositions.contains(position);
        // Later segments must not be applied first, but late edits and adopted rows are sent only
        // once.
        if (segment == null
            || isDamaged
            || (followsGap
                && !finalSourceIds.contains(entry.sourceId())
                && !segment.isCoveredBy(applied))) {
          if (!isDamaged) {
            WithheldSegments.withholdEntry(connection, channel, position);
          }
          LogRetention.clearEntry(connection, channel, position);
          clearedCount++;
          followsGap = position > appliedPosition;
        } else {
          retained.add(segment.origin(), segment.counters());
        }
      }
    } while (!page.isEmpty());
    VersionVectorStore.LOG_START.append(connection, applied.subtract(retained.build()));
    LOG.warn(
        "removed {} damaged or subsequent segments of office {} from the log; check this server's disk",
        clearedCount,
        channel);
  }
}
