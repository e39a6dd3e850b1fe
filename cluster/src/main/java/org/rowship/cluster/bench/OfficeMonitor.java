package org.rowship.cluster.bench;

import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.rowship.platform.database.Sql;

/** Reads an office's progress and its Linux host's counters through a superuser's connection. */
final class OfficeMonitor implements AutoCloseable {
  private static final String AGENT_PID =
      """
      SELECT coalesce(min(pid::int), 0) FROM (
        SELECT pid, pg_read_binary_file('/proc/' || pid || '/cmdline', 0, 65536, true) AS command
        FROM pg_ls_dir('/proc') pid WHERE pid ~ '^\\d+$' OFFSET 0) process
      WHERE position('cli.Main\\000run\\000' IN command) > 0 AND position(? IN command) > 0
      """;

  private static final String INTERNAL_ERROR_STATE = "XX000";
  private static final int MAX_SAMPLE_ATTEMPT_COUNT = 10;

  private final BenchOffice office;
  private final int agentPid;
  private Connection connection;

  OfficeMonitor(BenchOffice office) throws SQLException {
    this.office = office;
    connection = office.connectAsAdmin();
    agentPid =
        queryProcesses(
            () ->
                Sql.queryInt(
                    connection,
                    AGENT_PID,
                    (Object) office.agentArgument().getBytes(StandardCharsets.UTF_8)));
  }

  String getName() {
    return office.name();
  }

  /** Returns 0 while the database is down, so that a run can include its crash. */
  int countMarkers(int round) throws SQLException {
    try {
      if (connection.isClosed()) {
        connection = office.connectAsAdmin();
      }
      return Sql.queryInt(connection, "SELECT count(*) FROM marker WHERE round = ?", round);
    } catch (SQLException e) {
      connection.close();
      return 0;
    }
  }

  OfficeSample takeSample() throws SQLException {
    return queryProcesses(this::readSample);
  }

  @FunctionalInterface
  private interface ProcessQuery<T> {
    T run() throws SQLException;
  }

  private static <T> T queryProcesses(ProcessQuery<T> query) throws SQLException {
    for (int attempt = 1; ; attempt++) {
      try {
        return query.run();
      } catch (SQLException e) {
        // A process or a thread has ended between the opening and the reading of its file.
        if (!INTERNAL_ERROR_STATE.equals(e.getSQLState()) || attempt == MAX_SAMPLE_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private OfficeSample readSample() throws SQLException {
    long nanos = System.nanoTime();
    Map<String, Map<Integer, Long>> cpuTicks = new HashMap<>();
    Sql.forEachRow(
        connection,
        Sql.readScript("office_cpu.sql"),
        row ->
            cpuTicks
                .computeIfAbsent(row.getString(1), role -> new HashMap<>())
                .put(row.getInt(2), row.getLong(3)),
        agentPid);
    return new OfficeSample(
        nanos, Sql.queryLong(connection, "SELECT pg_current_wal_insert_lsn() - '0/0'"), cpuTicks);
  }

  long readAgentPeakRssBytes() throws SQLException {
    return Sql.queryLong(
        connection,
        "SELECT 1024 * substring(pg_read_file('/proc/' || ? || '/status', 0, 65536, true), 'VmHWM:\\s*(\\d+)')::bigint",
        agentPid);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
