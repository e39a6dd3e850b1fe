package org.rowship.platform.database;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;

/**
 * A server process. The start time tells it from a later one with the same PID. The queries use no
 * operator or unqualified name, because they can run with a user's {@code search_path}.
 */
record Backend(int pid, Instant startedAt) {
  static Backend identify(Connection connection) throws SQLException {
    return readBackends(connection, "pg_catalog.pg_backend_pid()").get(0);
  }

  /** {@code connection} must be of the same role, and may be a replication connection. */
  void requireRunning(Connection connection) throws SQLException {
    if (!isRunning(connection)) {
      throw new SQLException(
          "backend " + pid + " has ended, so the database may have crashed or restarted");
    }
  }

  boolean isRunning(Connection connection) throws SQLException {
    return readBackends(connection, Integer.toString(pid)).contains(this);
  }

  private static List<Backend> readBackends(Connection connection, String pidExpression)
      throws SQLException {
    return Sql.query(
        connection,
        "SELECT pid, backend_start FROM pg_catalog.pg_stat_get_activity(%s) WHERE backend_start IS NOT NULL"
            .formatted(pidExpression),
        row -> new Backend(row.getInt(1), row.getObject(2, OffsetDateTime.class).toInstant()));
  }
}
