package org.rowship.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.platform.database.Sql;

/** Pauses an office's WAL writer, and blocks the agent's flusher and retention on table locks. */
public final class FlushBlocker implements AutoCloseable {
  private final TestCluster cluster;
  private final String office;
  private final Connection connection;
  private final String walWriterPid;
  private boolean hasCrashed;

  public FlushBlocker(TestCluster cluster, String office) throws SQLException, IOException {
    this(cluster, office, List.of("rowship.office", "rowship.retention"));
  }

  /** Lets the agent flush on purpose, and blocks only the flushes that are side effects. */
  public static FlushBlocker blockIncidentalFlushes(TestCluster cluster, String office)
      throws SQLException, IOException {
    return new FlushBlocker(cluster, office, List.of("rowship.retention"));
  }

  private FlushBlocker(TestCluster cluster, String office, List<String> lockedTables)
      throws SQLException, IOException {
    this.cluster = cluster;
    this.office = office;
    connection = cluster.connectAsAdmin(office);
    Sql.execute(connection, "BEGIN; LOCK TABLE " + String.join(", ", lockedTables));
    cluster.waitUntilValue(
        office,
        "SELECT count(DISTINCT relation) FROM pg_locks WHERE NOT granted AND relation = ANY ('{%s}'::regclass[])"
            .formatted(String.join(",", lockedTables)),
        lockedTables.size());
    cluster.executeAsAdmin(office, "CHECKPOINT");
    walWriterPid =
        cluster.queryString(
            office, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'");
    // A WAL writer that is paused in the middle of a write would keep its lock.
    Waits.waitUntilAsserted(
        () -> {
          Commands.runCommand("kill", "-CONT", walWriterPid);
          Commands.runCommand("kill", "-STOP", walWriterPid);
          assertThat(
                  cluster.queryString(
                      office,
                      "SELECT wait_event FROM pg_stat_activity WHERE pid = " + walWriterPid))
              .isEqualToIgnoringCase("WalWriterMain");
        });
  }

  /** Returns whether the log has shrunk. The agent stays down. */
  public boolean crashServer(boolean isBackendCrash) throws SQLException, IOException {
    String selectLogEnd = "SELECT coalesce(max(position), 0) FROM rowship.segment";
    long logEnd = cluster.queryLong(office, selectLogEnd);
    long origin = cluster.queryLong(office, "SELECT rowship.get_origin()");
    cluster.kill(office, ProcessKind.AGENT);
    hasCrashed = true;
    if (isBackendCrash) {
      Commands.runCommand("kill", "-KILL", walWriterPid);
      cluster.waitUntilValue(
          office,
          "SELECT pid <> "
              + walWriterPid
              + " FROM pg_stat_activity WHERE backend_type = 'walwriter'",
          "t");
    } else {
      cluster.kill(office, ProcessKind.DATABASE);
      cluster.start(office, ProcessKind.DATABASE);
    }
    assertThat(cluster.queryLong(office, "SELECT rowship.get_origin()") == origin)
        .as("the incarnation is kept")
        .isEqualTo(isBackendCrash);
    return cluster.queryLong(office, selectLogEnd) < logEnd;
  }

  @Override
  public void close() throws SQLException, IOException {
    if (!hasCrashed) {
      Commands.runCommand("kill", "-CONT", walWriterPid);
    }
    connection.close();
  }
}
