package org.rowship.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.platform.database.Sql;

/** Pauses an office's WAL writer, and blocks the agent's flusher and retention on locks. */
public final class FlushBlocker implements AutoCloseable {
  /** Wraps the function with which the agent flushes. A new schema invalidates all cached plans. */
  private static final String FLUSH_HOOK =
      """
      ALTER FUNCTION %s RENAME TO emit_message;
      CREATE FUNCTION pg_catalog.pg_logical_emit_message(boolean, text, text) RETURNS pg_lsn LANGUAGE sql
        AS 'SELECT pg_advisory_xact_lock_shared(7); SELECT emit_message($1, $2, $3)';
      CREATE SCHEMA flush_hook
      """;

  private final TestCluster cluster;
  private final String office;
  private final Connection connection;
  private final String walWriterPid;
  private boolean hasCrashed;

  public FlushBlocker(TestCluster cluster, String office) throws SQLException, IOException {
    this(cluster, office, List.of("rowship.office", "rowship.retention"), true);
  }

  /** Lets the agent flush on purpose, and blocks only the flushes that are side effects. */
  public static FlushBlocker blockIncidentalFlushes(TestCluster cluster, String office)
      throws SQLException, IOException {
    return new FlushBlocker(cluster, office, List.of("rowship.retention"), false);
  }

  private FlushBlocker(
      TestCluster cluster, String office, List<String> lockedTables, boolean blocksFlusher)
      throws SQLException, IOException {
    this.cluster = cluster;
    this.office = office;
    connection = cluster.connectAsAdmin(office);
    if (Sql.queryBoolean(connection, "SELECT to_regnamespace('flush_hook') IS NULL")) {
      Sql.execute(
          connection,
          FLUSH_HOOK.formatted(
              cluster.queryString(
                  office,
                  "SELECT oid::regprocedure FROM pg_proc WHERE prosrc = 'pg_logical_emit_message_text'")));
    }
    Sql.execute(
        connection,
        "BEGIN; LOCK TABLE rowship.slot_state IN SHARE MODE; LOCK TABLE "
            + String.join(", ", lockedTables));
    if (blocksFlusher) {
      Sql.execute(connection, "SELECT pg_advisory_xact_lock(7)");
    }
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
