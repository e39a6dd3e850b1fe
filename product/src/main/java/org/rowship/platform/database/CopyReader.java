package org.rowship.platform.database;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Streams a query with a binary COPY, which holds one row in memory at a time. */
public final class CopyReader implements AutoCloseable {
  private static final int FILE_HEADER_BYTES = 19;

  private final Connection connection;
  private final CopyOut copy;
  private boolean isFirstRow = true;

  public CopyReader(Connection connection, String query) throws SQLException {
    this.connection = connection;
    copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (" + query + ") TO STDOUT (FORMAT binary)");
  }

  /** Returns the next value of a query with one non-null bytea column, or null after the last. */
  public byte @Nullable [] read() throws SQLException {
    ByteBuffer row = readRow();
    if (row == null) {
      return null;
    }
    byte[] value = new byte[row.getInt()];
    row.get(value);
    return value;
  }

  /**
   * Returns the next row at its first field, or null after the last. The connection is busy until
   * then.
   */
  public @Nullable ByteBuffer readRow() throws SQLException {
    for (byte[] message = copy.readFromCopy(); message != null; message = copy.readFromCopy()) {
      ByteBuffer row = ByteBuffer.wrap(message).position(isFirstRow ? FILE_HEADER_BYTES : 0);
      isFirstRow = false;
      // The trailer has the field count -1.
      if (row.getShort() >= 0) {
        return row;
      }
    }
    return null;
  }

  /**
   * Aborts the connection if rows remain, because its next statement would wait for them forever.
   */
  @Override
  public void close() throws SQLException {
    if (copy.isActive()) {
      connection.abort(Runnable::run);
    }
  }
}
