package org.rowship.storage.log;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.platform.database.Sql;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads segments and chunks from the database. Its threads share one connection. */
public final class PostgresSegmentStore implements SegmentStore {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresSegmentStore.class);

  private static final String ENTRIES =
      """
      SELECT position, row_total, byte_total, source, encoded, checksum FROM (
        SELECT *, sum(length(encoded)) OVER (ORDER BY position) - length(encoded) AS preceding_bytes
        FROM (SELECT * FROM rowship.segment WHERE lane = ? AND position > ? ORDER BY position LIMIT ?) s) s
      WHERE preceding_bytes < ? ORDER BY position
      """;

  private static final String CHANNEL_ENDS =
      """
      WITH RECURSIVE channel_end AS (
        (SELECT position, row_total, byte_total, lane FROM rowship.segment ORDER BY lane DESC, position DESC LIMIT 1)
        UNION ALL
        SELECT s.* FROM channel_end e, LATERAL (SELECT position, row_total, byte_total, lane FROM rowship.segment
          WHERE lane < e.lane ORDER BY lane DESC, position DESC LIMIT 1) s)
      TABLE channel_end
      """;

  /** A snapshot without its chunks is built or requested again. */
  private static final String DELETE_UNLESS_SEGMENT =
      """
      WITH payload AS (SELECT id FROM (SELECT ?::int8) p (id) WHERE NOT EXISTS (SELECT FROM rowship.segment WHERE parcel_id = id)),
        entries AS (DELETE FROM rowship.outgoing_state WHERE parcel_id = (TABLE payload))
      DELETE FROM rowship.part WHERE parcel_id = (TABLE payload)
      """;

  /**
   * Is called for each damaged segment that is read, with {@code payloadId} if a chunk is damaged.
   */
  @FunctionalInterface
  public interface DamageListener {
    void reportDamage(int channel, @Nullable Long payloadId, MalformedDataException cause)
        throws SQLException;
  }

  /** {@code segment} is null if it fails its checksum. */
  record StoredEntry(@Nullable Segment segment, int sourceId, ChannelPosition end) {}

  private final Connection connection;
  private final DamageListener damageListener;

  /** For commands, which cannot repair the log. A damaged entry is read as an empty segment. */
  public PostgresSegmentStore(Connection connection) {
    this(connection, (channel, payloadId, cause) -> LOG.warn("{}", cause.getMessage()));
  }

  public PostgresSegmentStore(Connection connection, DamageListener damageListener) {
    this.connection = connection;
    this.damageListener = damageListener;
  }

  /** The log's tables are queues, whose statistics would mislead the planner. */
  public static void forceIndexScans(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        "SET enable_seqscan = off; SET enable_bitmapscan = off; SET plan_cache_mode = force_generic_plan");
  }

  @Override
  public synchronized List<LogEntry> readEntries(
      int channel, long afterPosition, int maxCount, int maxBytes) throws SQLException {
    List<LogEntry> entries = new ArrayList<>();
    for (StoredEntry stored : readStoredEntries(channel, afterPosition, maxCount, maxBytes)) {
      Segment segment = stored.segment();
      if (segment == null) {
        damageListener.reportDamage(
            channel,
            null,
            new MalformedDataException(
                "the segment at position "
                    + stored.end().position()
                    + " is damaged in rowship.segment"));
        segment = Segment.createEmpty(channel);
      }
      entries.add(new LogEntry(segment, stored.sourceId(), stored.end()));
    }
    return entries;
  }

  List<StoredEntry> readStoredEntries(int channel, long afterPosition, int maxCount, int maxBytes)
      throws SQLException {
    return Sql.query(
        connection,
        ENTRIES,
        row -> {
          byte[] encoded = row.getBytes(5);
          return new StoredEntry(
              SegmentChecksum.matchesSegment(row.getObject(6, Long.class), encoded)
                  ? Segment.decode(new Decoder(encoded))
                  : null,
              row.getInt(4),
              readPosition(row));
        },
        channel,
        afterPosition,
        maxCount,
        maxBytes);
  }

  @Override
  public synchronized Map<Integer, ChannelPosition> readChannelEnds() throws SQLException {
    Map<Integer, ChannelPosition> ends = new HashMap<>();
    Sql.forEachRow(connection, CHANNEL_ENDS, row -> ends.put(row.getInt(4), readPosition(row)));
    return ends;
  }

  @Override
  public synchronized List<byte[]> readChunk(long payloadId, int index) throws SQLException {
    return Sql.query(
        connection,
        "SELECT bytes, checksum FROM rowship.part WHERE parcel_id = ? AND part_index = ?",
        row -> {
          byte[] bytes = row.getBytes(1);
          Integer checksum = row.getObject(2, Integer.class);
          if (checksum != null && checksum != ChunkChecksum.computeChecksum(bytes)) {
            Sql.update(connection, DELETE_UNLESS_SEGMENT, payloadId);
            MalformedDataException cause =
                new MalformedDataException(
                    "chunk " + index + " of payload " + payloadId + " is damaged in rowship.part");
            for (int channel :
                Sql.queryInts(
                    connection,
                    "SELECT lane FROM rowship.segment WHERE parcel_id = ?",
                    payloadId)) {
              damageListener.reportDamage(channel, payloadId, cause);
            }
            throw cause;
          }
          return bytes;
        },
        payloadId,
        index);
  }

  @Override
  public synchronized Map<Long, Integer> readChunkCounts(int officeId) throws SQLException {
    Map<Long, Integer> counts = new HashMap<>();
    Sql.forEachRow(
        connection,
        """
        SELECT parcel_id, (SELECT max(part_index) + 1 FROM rowship.part l WHERE l.parcel_id = p.parcel_id)
        FROM rowship.part p WHERE part_index = 0 AND source <> ?
          AND NOT EXISTS (SELECT FROM rowship.segment s WHERE s.parcel_id = p.parcel_id)
        """,
        row -> counts.put(row.getLong(1), row.getInt(2)),
        officeId);
    return counts;
  }

  private static ChannelPosition readPosition(ResultSet row) throws SQLException {
    return new ChannelPosition(row.getLong(1), row.getLong(2), row.getLong(3));
  }
}
