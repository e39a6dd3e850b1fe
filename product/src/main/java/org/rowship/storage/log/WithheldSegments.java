package org.rowship.storage.log;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.codec.Decoder;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.Message.Chunk;
import org.rowship.core.topology.Office;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The intact, unapplied segments that {@link LogRepair} has taken from behind a damaged one. A
 * neighbor usually sends them again in commit order. Those that no neighbor has return to the log.
 */
public final class WithheldSegments {
  private static final Logger LOG = LoggerFactory.getLogger(WithheldSegments.class);
  private static final int SEGMENT_INDEX = Integer.MAX_VALUE;
  private static final String WITHHOLD =
      """
      WITH entry AS (SELECT * FROM rowship.segment WHERE lane = ? AND position = ?)
      INSERT INTO rowship.withheld_segment
      SELECT position, ?, checksum, encoded FROM entry
      UNION ALL SELECT position, part_index, p.checksum, bytes FROM entry JOIN rowship.part p USING (parcel_id)
      """;

  private final LogWriter writer;
  private final Supplier<VersionVector> logged;
  private volatile boolean isPending;

  /** Must follow {@link LogRepair#repairChannels}, since nothing else withholds segments. */
  public WithheldSegments(Connection connection, LogWriter writer, Supplier<VersionVector> logged)
      throws SQLException {
    this.writer = writer;
    this.logged = logged;
    isPending = Sql.queryBoolean(connection, "SELECT EXISTS (TABLE rowship.withheld_segment)");
  }

  /** Copies a log entry with its chunks, before the caller clears it. */
  static void withholdEntry(Connection connection, int channel, long position) throws SQLException {
    Sql.update(connection, WITHHOLD, channel, position, SEGMENT_INDEX);
  }

  public boolean isPending() {
    return isPending;
  }

  /** Appends those that the log still lacks. The office must have all that its neighbors have. */
  public void restoreSegments(Connection connection)
      throws SQLException, InterruptedException, ExecutionException {
    int restoredCount = 0;
    for (long position :
        Sql.queryLongs(
            connection, "SELECT DISTINCT position FROM rowship.withheld_segment ORDER BY 1")) {
      if (restoreSegment(connection, position)) {
        restoredCount++;
      }
    }
    Sql.execute(connection, "DELETE FROM rowship.withheld_segment");
    isPending = false;
    if (restoredCount > 0) {
      LOG.warn(
          "no neighbor has the {} intact segments that followed a damaged one; they are applied without it",
          restoredCount);
    }
  }

  private boolean restoreSegment(Connection connection, long position)
      throws SQLException, InterruptedException, ExecutionException {
    byte[] encoded = readIntactBytes(connection, position, SEGMENT_INDEX);
    if (encoded == null) {
      return false;
    }
    Segment segment = Segment.decode(new Decoder(encoded));
    if (segment.isCoveredBy(logged.get())) {
      return false;
    }
    ChunkedPayload payload = segment.chunkedPayload();
    for (int index = 0; payload != null && index < payload.chunkCount(); index++) {
      byte[] bytes = readIntactBytes(connection, position, index);
      if (bytes == null) {
        return false;
      }
      writer.append(Office.NONE, List.of(new Chunk(payload.id(), index, bytes)), List.of()).get();
    }
    writer.appendDurably(Office.NONE, segment).get();
    return true;
  }

  /** Returns null if the bytes are missing or fail their checksum. */
  private static byte @Nullable [] readIntactBytes(
      Connection connection, long position, int partIndex) throws SQLException {
    List<byte[]> intact = new ArrayList<>();
    Sql.forEachRow(
        connection,
        "SELECT checksum, bytes FROM rowship.withheld_segment WHERE position = ? AND part_index = ?",
        row -> {
          byte[] bytes = row.getBytes(2);
          if (SegmentChecksum.matchesSegment(row.getObject(1, Long.class), bytes)) {
            intact.add(bytes);
          }
        },
        position,
        partIndex);
    if (intact.isEmpty()) {
      LOG.warn("the segment at position {} is damaged in rowship.withheld_segment", position);
      return null;
    }
    return intact.get(0);
  }
}
