package org.rowship.database;

import java.sql.Connection;
import java.sql.SQLException;

/** A server process. The start time tells it from a later one with the same PID. */
record Backend(int pid, long startMicros) {
  private static final String START_MICROS = "(extract(epoch FROM backend_start) * 1000000)::int8";

  static Backend identify(Connection connection) throws SQLException {
    return Sql.queryOne(
        connection,
        "SELECT pid, " + START_MICROS + " FROM pg_stat_get_activity(pg_backend_pid())",
        row -> new Backend(row.getInt(1), row.getLong(2)));
  }

  /** {@code connection} must be of the same role, and may be a replication connection. */
  void requireRunning(Connection connection) throws SQLException {
    if (!Sql.queryBoolean(
        connection,
        "SELECT EXISTS (SELECT FROM pg_catalog.pg_stat_get_activity(%s) WHERE %s = %s)"
            .formatted(pid, START_MICROS, startMicros))) {
      throw new SQLException(
          "backend " + pid + " has ended, so the database may have crashed or restarted");
    }
  }
}
