package org.rowship.storage.log;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.codec.Decoder;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;

/**
 * Stores the marks, and deletes the applied segments that every peer has or that exceed the budget.
 */
public final class LogRetention {

  private static final long MIN_DELETE_BYTES = 4 << 20;
  private static final long MAX_DELETE_BYTES = 32 << 20;

  private static final String DELETE =
      """
      WITH deleted AS (DELETE FROM rowship.segment WHERE lane = ? AND position > ? AND position <= ? RETURNING parcel_id, encoded),
        deleted_parts AS (DELETE FROM rowship.part WHERE parcel_id = ANY (ARRAY(SELECT parcel_id FROM deleted WHERE parcel_id IS NOT NULL)))
      SELECT encoded FROM deleted
      """;

  private record Budget(long recentBytes, long maxBytes) {}

  private final int officeId;
  private final SegmentLog log;
  private final Marks marks;
  private final Map<Integer, Long> deletedPositions = new HashMap<>();

  public LogRetention(int officeId, SegmentLog log, Marks marks) {
    this.officeId = officeId;
    this.log = log;
    this.marks = marks;
  }

  /**
   * Deletes the parts of chunked payloads that were never completed. No link or segment writer may
   * be running.
   */
  public static void deleteAbandonedChunks(Connection connection, int officeId)
      throws SQLException {
    Sql.update(
        connection,
        """
        DELETE FROM rowship.part WHERE parcel_id IN (
          SELECT parcel_id FROM rowship.part p GROUP BY parcel_id
          HAVING (bool_and(source = ?) OR max(stored_at) < now() - interval '7 days')
            AND NOT EXISTS (SELECT FROM rowship.segment s WHERE s.parcel_id = p.parcel_id)
            AND NOT EXISTS (SELECT FROM rowship.outgoing_state s WHERE s.parcel_id = p.parcel_id))
        """,
        officeId);
  }

  /** Runs one pass and commits it. */
  public void run(Connection connection, List<Integer> neighborIds) throws SQLException {
    Map<Integer, Mark> storedMarks = marks.store(connection);
    Map<Integer, ChannelPosition> channelEnds = log.getChannelEnds();
    long logEnd =
        channelEnds.values().stream().mapToLong(ChannelPosition::position).max().orElse(0);
    Budget budget =
        Sql.queryOne(
            connection,
            "SELECT recent_log_bytes, max_log_bytes FROM rowship.retention",
            row -> new Budget(row.getLong(1), row.getLong(2)));
    for (Map.Entry<Integer, ChannelPosition> channelEnd : channelEnds.entrySet()) {
      int channel = channelEnd.getKey();
      // A channel's last entry stays, because it carries the channel's totals.
      long limit =
          Math.min(
              channelEnd.getValue().position() - 1,
              storedMarks.getOrDefault(officeId, Mark.START).getPosition(channel).position());
      List<Long> peerPositions =
          neighborIds.stream()
              .map(id -> storedMarks.getOrDefault(id, Mark.START).getPosition(channel).position())
              .toList();
      deleteEntries(
          connection,
          channel,
          Math.min(limit, getPeerLimit(channel, peerPositions, logEnd, budget)));
    }
    VersionVectorStore.APPLIED.compact(connection);
    VersionVectorStore.LOG_START.compact(connection);
    connection.commit();
  }

  /**
   * A segment of this office stays until some peer has it, because a retired office can hand over
   * only segments.
   */
  private long getPeerLimit(int channel, List<Long> peerPositions, long logEnd, Budget budget) {
    if (peerPositions.isEmpty()) {
      return logEnd - budget.recentBytes();
    }
    long overBudget =
        Math.min(
            logEnd - budget.maxBytes(),
            channel == officeId ? Collections.max(peerPositions) : logEnd);
    return Math.min(
        logEnd - budget.recentBytes(), Math.max(Collections.min(peerPositions), overBudget));
  }

  private void deleteEntries(Connection connection, int channel, long limit) throws SQLException {
    long start = deletedPositions.getOrDefault(channel, 0L);
    if (limit - start < MIN_DELETE_BYTES) {
      return;
    }
    long first =
        Sql.queryOne(
            connection,
            "SELECT min(position) FROM rowship.segment WHERE lane = ? AND position > ?",
            row -> row.getLong(1),
            channel,
            start);
    long end = Math.min(limit, first + MAX_DELETE_BYTES);
    VersionVector.Builder deleted = new VersionVector.Builder();
    Sql.forEachRow(
        connection,
        DELETE,
        row -> {
          Segment segment = Segment.decode(new Decoder(row.getBytes(1)));
          deleted.add(segment.origin(), segment.counters());
        },
        channel,
        start,
        end);
    VersionVectorStore.LOG_START.append(connection, deleted.build());
    log.raiseLogStart(deleted.build());
    deletedPositions.put(channel, end);
  }
}
