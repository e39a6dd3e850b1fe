package org.rowship.storage.log;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.function.ToLongFunction;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.Segment;

/** Adds checksums to the segments and chunks that formats 1 and 2 have logged. */
public final class MissingChecksums {
  /** Few rows, since each can have a megabyte. */
  private static final int FETCH_ROW_COUNT = 32;

  private static final int BATCH_SIZE = 1000;

  private MissingChecksums() {}

  /** Runs inside the caller's transaction. Nothing else may use the log. */
  public static void addChecksums(Connection connection) throws SQLException {
    updateTable(connection, "rowship.segment", "encoded", MissingChecksums::computeSegmentChecksum);
    updateTable(connection, "rowship.part", "bytes", ChunkChecksum::computeChecksum);
  }

  /** A segment that is already malformed gets a wrong checksum, so {@link LogRepair} clears it. */
  private static long computeSegmentChecksum(byte[] encoded) {
    try {
      return SegmentChecksum.computeChecksum(
          encoded, Segment.decode(new Decoder(encoded)).block().length);
    } catch (MalformedDataException e) {
      return ~SegmentChecksum.computeChecksum(encoded, 0);
    }
  }

  private static void updateTable(
      Connection connection, String table, String column, ToLongFunction<byte[]> checksum)
      throws SQLException {
    try (Statement query = connection.createStatement();
        PreparedStatement update =
            connection.prepareStatement(
                "UPDATE " + table + " SET checksum = ? WHERE ctid = ?::tid")) {
      query.setFetchSize(FETCH_ROW_COUNT);
      ResultSet rows =
          query.executeQuery(
              "SELECT ctid, %s FROM %s WHERE checksum IS NULL".formatted(column, table));
      for (int rowCount = 1; rows.next(); rowCount++) {
        update.setLong(1, checksum.applyAsLong(rows.getBytes(2)));
        update.setString(2, rows.getString(1));
        update.addBatch();
        if (rowCount % BATCH_SIZE == 0) {
          update.executeBatch();
        }
      }
      update.executeBatch();
    }
  }
}
