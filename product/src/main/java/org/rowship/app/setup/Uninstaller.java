package org.rowship.app.setup;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.adoption.StagedRowRemoval;
import org.rowship.core.topology.Office;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.Deadline;
import org.rowship.replication.capture.ReplicationSlot;
import org.rowship.replication.snapshot.FirstCopyGuard;
import org.rowship.storage.catalog.AgentLock;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.DefaultPrivileges;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.SerialColumns;
import org.rowship.storage.catalog.StampColumns;
import org.rowship.storage.catalog.StoredFormat;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TableRemover;

/**
 * Turns an office's database, or a restored copy of it, into a plain one. It contacts no office,
 * and leaves what another database of the server uses.
 */
public final class Uninstaller {
  /** A running agent stores its marks with a delay. */
  private static final Duration SHIPPING_TIMEOUT = Duration.ofSeconds(5);

  /** A running agent reconnects after at most 5 s. */
  private static final Duration RECONNECTION_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private static final String PREPARATION =
      """
      SET LOCAL session_replication_role = replica;
      SELECT set_config('rowship.office_roles', ARRAY(
        SELECT DISTINCT rolname FROM pg_roles r JOIN pg_shdepend ON refobjid = r.oid JOIN pg_database d ON d.oid = dbid
        WHERE datname = current_database() AND rolname ~ '^rowship_(agent|guard|owner)_')::text, true);
      DO $$ BEGIN
        EXECUTE (SELECT coalesce(string_agg(format('DROP EVENT TRIGGER %I', evtname), ';'), '') FROM pg_event_trigger WHERE starts_with(evtname, 'rowship_'));
      END $$
      """;

  private static final String AGENT_BACKENDS =
      " FROM pg_stat_activity WHERE application_name = 'rowship-agent' AND datname = current_database()";

  private final Connection connection;
  private final Catalog catalog;
  private final List<Table> tables;
  private final UnshippedEdits unshippedEdits;

  /**
   * {@code setAsideTable} has the rows that were set aside and did not fit into their tables, if
   * any.
   */
  public record Report(
      String database, List<String> tables, long unshippedCount, @Nullable String setAsideTable) {}

  /** Takes a superuser's auto-commit connection. */
  public Uninstaller(Connection connection) throws SQLException {
    this.connection = connection;
    Installer.requireSuperuser(connection);
    int officeId = LocalState.readOfficeId(connection);
    if (officeId == Office.NONE) {
      throw new IllegalArgumentException(
          "Rowship is not installed in the database " + connection.getCatalog());
    }
    if (StoredFormat.needsUpgrade(connection)) {
      throw new IllegalArgumentException(
          "the database has an earlier format; upgrade its office first, or restore a newer backup");
    }
    catalog = CatalogReader.readCatalog(connection);
    tables = catalog.getUserTables();
    unshippedEdits = new UnshippedEdits(connection, officeId, tables);
  }

  /** Removes the slot and the tables of an interrupted set-up. Returns false if there was none. */
  public static boolean removeIncompleteInstallation(Connection connection, boolean isDryRun)
      throws SQLException {
    Installer.requireSuperuser(connection);
    if (LocalState.readOfficeId(connection) != Office.NONE
        || !Sql.hasRelation(connection, "rowship.local_state")
        // A dump without Rowship's rows also lacks the office ID, but its tables are replicated.
        || Sql.queryBoolean(
            connection,
            "SELECT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass('rowship.office') AND attname = '_origin')")) {
      return false;
    } else if (!isDryRun) {
      connection.setAutoCommit(false);
      Installer.removeIncompleteInstallation(connection);
      connection.commit();
    }
    return true;
  }

  public Report uninstallSchema(boolean allowsUnshipped, boolean isDryRun)
      throws SQLException, InterruptedException {
    if (!allowsUnshipped
        && Sql.queryBoolean(
            connection,
            "SELECT EXISTS (TABLE rowship.adopted_row) OR EXISTS (TABLE rowship.adopted_value)")) {
      throw new IllegalStateException(
          "the database %s has rows that are set aside, whose edits may exist at no other office; run 'rowship office adopt' and 'rowship wait', or pass --force to put them back into its tables"
              .formatted(connection.getCatalog()));
    }
    Report report =
        new Report(
            connection.getCatalog(),
            tables.stream().map(Table::name).sorted().toList(),
            waitUntilShipped(),
            null);
    requireShipped(allowsUnshipped ? 0 : report.unshippedCount());
    if (isDryRun) {
      requireNoObstacles();
      return report;
    }
    boolean wasAgentRunning = isAgentConnected();
    excludeAgent();
    connection.setAutoCommit(false);
    TableLocks.lockTables(
        connection, report.tables().stream().map(n -> new TableConfig(n, false, null)).toList());
    requireShipped(allowsUnshipped ? 0 : unshippedEdits.countEdits());
    Sql.execute(connection, PREPARATION);
    FirstCopyGuard.removePolicies(connection);
    for (Table table : tables) {
      new StagedRowRemoval(connection, table, 0).removeRows(catalog, true);
      TableRemover.removeTable(connection, table);
    }
    SerialColumns.grantDrawnSequences(connection);
    String setAsideTable = exportLoggedRows();
    Sql.execute(connection, Sql.readScript("uninstall.sql"));
    // Dropping a slot cannot be rolled back. The agent replaces a missing one.
    ReplicationSlot.dropAll(connection);
    if (wasAgentRunning) {
      waitUntilAgentBlocked();
    }
    connection.commit();
    return new Report(report.database(), report.tables(), report.unshippedCount(), setAsideTable);
  }

  /**
   * Returns the name of the new table, or null if it would be empty. Its schema admits no other
   * role.
   */
  private @Nullable String exportLoggedRows() throws SQLException {
    if (!Sql.queryBoolean(connection, "SELECT EXISTS (TABLE rowship.adopted_value)")) {
      return null;
    }
    String schema =
        Sql.queryString(
            connection,
            "SELECT name FROM generate_series(0, 9999) n, concat('set_aside', nullif(n, 0)) name WHERE to_regnamespace(name) IS NULL ORDER BY n LIMIT 1");
    try (var unused = DefaultPrivileges.suspend(connection)) {
      Sql.execute(
          connection,
          "CREATE SCHEMA %1$s; CREATE TABLE %1$s.rejected_row AS SELECT table_name, row_key, row_values, edited_at FROM rowship.adopted_value"
              .formatted(schema));
    }
    return schema + ".rejected_row";
  }

  private boolean isAgentConnected() throws SQLException {
    return Sql.queryBoolean(connection, "SELECT count(*) > 0" + AGENT_BACKENDS);
  }

  /**
   * An agent that waits for this transaction then finds no installation, and exits. A later login
   * fails like one with a wrong password, because the role is dropped.
   */
  private void waitUntilAgentBlocked() throws SQLException, InterruptedException {
    for (Deadline deadline = Deadline.after(RECONNECTION_TIMEOUT);
        !deadline.isExpired();
        Thread.sleep(POLL_INTERVAL.toMillis())) {
      Sql.execute(connection, "SELECT pg_stat_clear_snapshot()");
      if (Sql.queryBoolean(
          connection,
          "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE query = ? AND pg_backend_pid() = ANY (pg_blocking_pids(pid)))",
          StoredFormat.VERSION_QUERY)) {
        return;
      }
    }
  }

  private void requireNoObstacles() throws SQLException {
    List<String> objects =
        Sql.queryStrings(
            connection,
            Sql.readScript("uninstall_obstacles.sql"),
            (Object) StampColumns.NAMES.toArray(String[]::new));
    if (!objects.isEmpty()) {
      throw new IllegalStateException(
          "these objects use the schema rowship or a stamp column; drop or change them first: "
              + String.join(", ", objects));
    }
  }

  private long waitUntilShipped() throws SQLException, InterruptedException {
    for (Deadline deadline = Deadline.after(SHIPPING_TIMEOUT);
        ;
        Thread.sleep(POLL_INTERVAL.toMillis())) {
      long changeCount = unshippedEdits.countEdits();
      if (changeCount == 0 || deadline.isExpired() || !isAgentConnected()) {
        return changeCount;
      }
    }
  }

  private void requireShipped(long changeCount) throws SQLException {
    if (changeCount > 0) {
      throw new IllegalStateException(
          "the database %s has %s unshipped edits; %s, or pass --force if it is a copy of an office that still has them"
              .formatted(
                  connection.getCatalog(),
                  changeCount,
                  Sql.queryBoolean(connection, "SELECT rowship.is_retired()")
                      ? "its office is retired, so let its agent hand them over as late edits and repeat this command. If they are refused, run 'rowship office retire' for it at the head office without --refuse-late-edits"
                      : "let its agent run until 'rowship wait' succeeds"));
    }
  }

  /** Takes the agent's lock, and ends its connections. */
  private void excludeAgent() throws SQLException {
    do {
      Sql.execute(connection, "SELECT pg_terminate_backend(pid)" + AGENT_BACKENDS);
    } while (!AgentLock.tryAcquire(connection));
    Sql.execute(connection, "SELECT pg_terminate_backend(pid, 10000)" + AGENT_BACKENDS);
  }
}
