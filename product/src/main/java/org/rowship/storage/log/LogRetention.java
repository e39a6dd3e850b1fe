package org.rowship.storage.log;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.IdlePeerPositions;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;

/**
 * Stores the marks, and deletes the applied segments that every peer has or that exceed the budget.
 */
public final class LogRetention {

  /** A sweep also deletes small amounts and old segments, so that erased values leave the log. */
  private static final int RUNS_PER_SWEEP = 15;

  private static final long MIN_DELETE_BYTES = 4 << 20;
  private static final long CHANNEL_DELETE_BYTES = 100 << 10;
  private static final long MAX_DELETE_BYTES = 32 << 20;

  /**
   * The result omits each inline block's length from the end, which leaves at least the header. A
   * cleared segment keeps its byte_total, and has its header in 16 bytes.
   */
  private static final String DELETE =
      """
      WITH deleted AS (DELETE FROM rowship.segment WHERE lane = ? AND position > ? AND position <= ? RETURNING *),
        deleted_parts AS (DELETE FROM rowship.part WHERE parcel_id = ANY (ARRAY(SELECT parcel_id FROM deleted WHERE parcel_id IS NOT NULL)))
      SELECT substr(encoded, 1, greatest(16, length(encoded)
        - coalesce(CASE WHEN parcel_id IS NULL THEN byte_total - lag(byte_total) OVER (ORDER BY position) END, 0))::int), checksum, position FROM deleted
      """;

  private static final String CLEAR =
      """
      WITH old AS (SELECT * FROM rowship.segment WHERE lane = ? AND position = ? AND encoded <> ?),
        cleared AS (UPDATE rowship.segment s SET encoded = ?, parcel_id = NULL, checksum = NULL FROM old WHERE (s.lane, s.position) = (old.lane, old.position)),
        deleted_parts AS (DELETE FROM rowship.part WHERE parcel_id = (SELECT parcel_id FROM old))
      SELECT encoded, checksum, position FROM old
      """;

  /**
   * Returns each channel's last position that has expired, or that ends an oversized segment. A
   * time in the future comes from a wrong clock, and must not keep the later segments. A position
   * is the end of a segment, so a large one can start long before the recent bytes.
   */
  private static final String SWEEP_POSITIONS =
      """
      SELECT c.id, greatest(
        coalesce((SELECT position - 1 FROM rowship.segment WHERE lane = c.id AND position > c.deleted_position
          AND greatest(now() - logged_at, logged_at - now()) < (SELECT recent_log_age FROM rowship.retention) ORDER BY position LIMIT 1), c.end_position),
        (SELECT position FROM (SELECT position, parcel_id FROM rowship.segment WHERE lane = c.id AND position > recent_start ORDER BY position LIMIT 1) s
          WHERE position - chunk_bytes * (SELECT max(part_index) FROM rowship.part p WHERE p.parcel_id = s.parcel_id) < recent_start))
      FROM unnest(?::int[], ?::int8[], ?::int8[]) c (id, deleted_position, end_position), (VALUES (?::int8, ?::int8)) v (recent_start, chunk_bytes)
      """;

  /** Runs in the transaction that deletes segments. */
  public interface Listener {
    /** Precedes the deletion of {@code channel} up to {@code endPosition}. */
    void beforeDiscard(
        Connection connection, int channel, long endPosition, List<Long> peerPositions)
        throws SQLException;

    /** Gets this office's deleted changes if a peer has not acknowledged all of them. */
    void onUnacknowledgedDiscard(Connection connection, VersionVector ownChanges)
        throws SQLException;
  }

  /** A channel, and the position in it that each peer has acknowledged. */
  private record Channel(int id, List<Long> peerPositions) {}

  private record Budget(long recentBytes, long maxBytes) {}

  private final int officeId;
  private final SegmentLog log;
  private final Marks marks;
  private final Listener listener;
  private final Map<Integer, Long> deletedPositions = new HashMap<>();
  private final Map<Integer, Long> clearedPositions = new HashMap<>();
  private final IdlePeerPositions idlePositions = new IdlePeerPositions();
  private long runCount;

  public LogRetention(int officeId, SegmentLog log, Marks marks, Listener listener) {
    this.officeId = officeId;
    this.log = log;
    this.marks = marks;
    this.listener = listener;
  }

  /**
   * Deletes the chunks of chunked payloads that were never completed. No link or segment writer may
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

  /**
   * Runs one pass and commits it.
   *
   * @param idleFlushed what each office has that could become a neighbor by a failover
   */
  public void run(
      Connection connection,
      List<Integer> neighborIds,
      IntPredicate isPartial,
      Map<Integer, VersionVector> idleFlushed)
      throws SQLException {
    Map<Integer, Mark> storedMarks = marks.storeMarks(connection);
    Map<Integer, ChannelPosition> channelEnds = log.getChannelEnds();
    idlePositions.updatePositions(new Mark(channelEnds, log.getLogged()), idleFlushed);
    long logEnd =
        channelEnds.values().stream().mapToLong(ChannelPosition::position).max().orElse(0);
    Budget budget =
        Sql.queryOne(
            connection,
            "SELECT recent_log_bytes, max_log_bytes FROM rowship.retention",
            row -> new Budget(row.getLong(1), row.getLong(2)));
    boolean isSweep = ++runCount % RUNS_PER_SWEEP == 0;
    Map<Integer, Long> sweepPositions =
        isSweep
            ? readSweepPositions(connection, channelEnds, logEnd - budget.recentBytes())
            : Map.of();
    // Positions count the bytes of all channels, so each of many has only a share of these.
    long minBytes =
        Longs.constrainToRange(
            channelEnds.size() * CHANNEL_DELETE_BYTES, MIN_DELETE_BYTES, MAX_DELETE_BYTES / 2);
    for (Map.Entry<Integer, ChannelPosition> channelEnd : channelEnds.entrySet()) {
      int channel = channelEnd.getKey();
      long end = channelEnd.getValue().position();
      long appliedPosition =
          storedMarks.getOrDefault(officeId, Mark.START).getPosition(channel).position();
      List<Long> peerPositions =
          neighborIds.stream()
              .map(id -> storedMarks.getOrDefault(id, Mark.START).getPosition(channel).position())
              .toList();
      long fullCopyPosition =
          neighborIds.stream()
              .filter(id -> channel == officeId && !isPartial.test(id))
              .mapToLong(
                  id -> storedMarks.getOrDefault(id, Mark.START).getPosition(channel).position())
              .max()
              .orElse(logEnd);
      long limit = getPeerLimit(peerPositions, fullCopyPosition, logEnd, budget);
      if (isSweep) {
        long sweepPosition = sweepPositions.getOrDefault(channel, 0L);
        limit = Math.max(limit, peerPositions.stream().reduce(sweepPosition, Math::min));
      }
      // A partial office replays only its own channel, so no idle peer can need another.
      long idleLimit =
          channel != officeId && isPartial.test(officeId)
              ? end
              : Math.max(idlePositions.getMinPosition(channel), logEnd - budget.maxBytes());
      limit = Math.min(limit, Math.min(appliedPosition, idleLimit));
      Channel target = new Channel(channel, peerPositions);
      deleteEntries(connection, target, Math.min(limit, end - 1), isSweep ? 1 : minBytes);
      if (isSweep
          && limit >= end
          && deletedPositions.getOrDefault(channel, 0L) == end - 1
          && clearedPositions.getOrDefault(channel, 0L) != end) {
        clearLastEntry(connection, target, end);
        clearedPositions.put(channel, end);
      }
    }
    VersionVectorStore.APPLIED.compact(connection);
    VersionVectorStore.LOG_START.compact(connection);
    connection.commit();
  }

  private Map<Integer, Long> readSweepPositions(
      Connection connection, Map<Integer, ChannelPosition> channelEnds, long recentStart)
      throws SQLException {
    Map<Integer, Long> positions = new HashMap<>();
    Sql.forEachRow(
        connection,
        SWEEP_POSITIONS,
        row -> positions.put(row.getInt(1), row.getLong(2)),
        Ints.toArray(channelEnds.keySet()),
        channelEnds.keySet().stream()
            .mapToLong(channel -> deletedPositions.getOrDefault(channel, 0L))
            .toArray(),
        channelEnds.values().stream().mapToLong(ChannelPosition::position).toArray(),
        recentStart,
        ChunkedPayload.CHUNK_BYTES);
    return positions;
  }

  /**
   * A segment of this office stays until some full peer has it, because a retired office can hand
   * over only segments.
   */
  private static long getPeerLimit(
      List<Long> peerPositions, long fullCopyPosition, long logEnd, Budget budget) {
    if (peerPositions.isEmpty()) {
      return logEnd - budget.recentBytes();
    }
    long overBudget = Math.min(logEnd - budget.maxBytes(), fullCopyPosition);
    return Math.min(
        logEnd - budget.recentBytes(), Math.max(Collections.min(peerPositions), overBudget));
  }

  private void deleteEntries(Connection connection, Channel channel, long limit, long minBytes)
      throws SQLException {
    long start = deletedPositions.getOrDefault(channel.id(), 0L);
    if (limit - start < minBytes) {
      return;
    }
    long first =
        Sql.queryLong(
            connection,
            "SELECT min(position) FROM rowship.segment WHERE lane = ? AND position > ?",
            channel.id(),
            start);
    long end = Math.min(limit, first + MAX_DELETE_BYTES);
    discardSegments(connection, channel, end, DELETE, channel.id(), start, end);
    deletedPositions.put(channel.id(), end);
  }

  /** The entry stays for the channel's totals. Without counters, every reader skips its segment. */
  private void clearLastEntry(Connection connection, Channel channel, long position)
      throws SQLException {
    discardSegments(
        connection, channel, position, CLEAR, getClearParameters(channel.id(), position));
  }

  /** Replaces an entry's segment by an empty one, without raising the log start. */
  static void clearEntry(Connection connection, int channel, long position) throws SQLException {
    Sql.call(connection, CLEAR, getClearParameters(channel, position));
  }

  private static Object[] getClearParameters(int channel, long position) {
    Encoder empty = new Encoder();
    Segment.createEmpty(channel).encode(empty);
    return new Object[] {channel, position, empty.toByteArray(), empty.toByteArray()};
  }

  /** Runs a statement that returns the segments that it removed, and adds them to the log start. */
  private void discardSegments(
      Connection connection, Channel channel, long endPosition, String sql, Object... parameters)
      throws SQLException {
    listener.beforeDiscard(connection, channel.id(), endPosition, channel.peerPositions());
    VersionVector.Builder deleted = new VersionVector.Builder();
    Sql.forEachRow(
        connection,
        sql,
        row -> {
          byte[] prefix = row.getBytes(1);
          if (SegmentChecksum.matchesPrefix(row.getObject(2, Long.class), prefix)) {
            Segment.decodeChangeIds(new Decoder(prefix), deleted);
          } else {
            // The store's connection still sees the entry, and reports its damage.
            deleted.add(
                log.getStore()
                    .readEntries(channel.id(), row.getLong(3) - 1, 1, 1)
                    .get(0)
                    .segment()
                    .getVersionVector());
          }
        },
        parameters);
    if (channel.id() == officeId
        && channel.peerPositions().stream().anyMatch(position -> position < endPosition)) {
      listener.onUnacknowledgedDiscard(connection, deleted.build());
    }
    VersionVectorStore.LOG_START.append(connection, deleted.build());
    log.raiseLogStart(deleted.build());
  }
}
