package org.rowship.operations.status;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.rowship.coordination.migration.MigrationStore;
import org.rowship.coordination.migration.RemovedRows;
import org.rowship.platform.database.Blockers;
import org.rowship.platform.database.Sql;

/** The queries behind {@link OfficeHealth}. */
public final class DatabaseProbes {
  private static final String LOCK_WAITS =
      """
      SELECT DISTINCT coalesce('on ' || l.relation::regclass, 'of type ' || l.locktype), pg_blocking_pids(pid)
      FROM pg_stat_activity a, LATERAL (SELECT relation, locktype FROM pg_locks WHERE pid = a.pid AND NOT granted OFFSET 0) l
      WHERE datname = current_database() AND application_name LIKE 'rowship%' AND wait_event_type = 'Lock'
        AND query_start < now() - interval '1 s'
      """;
  private static final String REACHED_CONNECTION_LIMITS =
      """
      SELECT name FROM pg_database d, pg_roles r, LATERAL (
        SELECT count(*), count(*) FILTER (WHERE datid = d.oid), count(*) FILTER (WHERE usesysid = r.oid)
        FROM pg_stat_activity WHERE backend_type = 'client backend') c (server_count, database_count, role_count), LATERAL (VALUES
          ('max_connections', server_count, current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int
            - coalesce(current_setting('reserved_connections', true)::int, 0)),
          (format('the CONNECTION LIMIT of the database %I', datname), database_count, datconnlimit),
          (format('the CONNECTION LIMIT of the role %I', rolname), role_count, rolconnlimit)) l (name, used_count, max_count)
      WHERE datname = current_database() AND rolname = session_user AND max_count BETWEEN 0 AND used_count
      """;
  private static final String HAS_INVISIBLE_COMMIT =
      "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'SyncRep' AND query_start < now() - interval '1 s')";

  private DatabaseProbes() {}

  /** Returns whether this server has no connection left for the agent. */
  public static boolean isAtConnectionLimit(Connection connection) throws SQLException {
    return !Sql.queryStrings(connection, REACHED_CONNECTION_LIMITS).isEmpty();
  }

  /** The result is empty if the agent has no valid replication slot. */
  public static Optional<Long> readRetainedWalBytes(Connection connection) throws SQLException {
    return Sql.queryLongs(
            connection,
            """
            SELECT (pg_current_wal_lsn() - restart_lsn)::bigint
            FROM pg_replication_slots r JOIN rowship.local_state s ON s.slot_name = r.slot_name WHERE restart_lsn IS NOT NULL
            """)
        .stream()
        .findAny();
  }

  /** Returns the causes of waits for the server. Its queries lock no table. */
  static List<String> findServerWaits(Connection connection) throws SQLException {
    List<String> causes = new ArrayList<>();
    Sql.forEachRow(
        connection,
        LOCK_WAITS,
        row ->
            causes.add(
                "the agent or a command needs a lock %s, and waits for %s"
                    .formatted(row.getString(1), Blockers.describeProcesses(row.getArray(2)))));
    for (String limit : Sql.queryStrings(connection, REACHED_CONNECTION_LIMITS)) {
      causes.add(
          limit
              + " is used up, so migrations, snapshots and commands cannot connect; raise it, or"
              + " run SELECT pg_terminate_backend(pid) for idle sessions in pg_stat_activity");
    }
    if (Sql.queryBoolean(connection, HAS_INVISIBLE_COMMIT)) {
      causes.add(
          "a commit waits for a synchronous standby, and later changes wait behind it; start the"
              + " standby, or clear synchronous_standby_names and run SELECT pg_reload_conf()");
    }
    return causes;
  }

  /** The cause names the WAL position, so its wait starts again whenever capture advances. */
  static List<String> findCaptureWaits(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        """
        SELECT w.sent_lsn::text, w.pid FROM pg_replication_slots r JOIN rowship.local_state s ON s.slot_name = r.slot_name
          JOIN pg_stat_replication w ON w.pid = r.active_pid
        WHERE w.sent_lsn < pg_current_wal_flush_lsn()
        """,
        row ->
            "capture has not advanced beyond WAL position %s, so later edits are not shipped; it is reading a large transaction, or its WAL sender (process %s) is stalled"
                .formatted(row.getString(1), row.getInt(2)));
  }

  /** Returns whether rows are set aside that no {@code rowship office adopt} has approved. */
  public static boolean hasUnadoptedRows(Connection connection) throws SQLException {
    // Rows that are set aside later have higher counters, and an approval covers all earlier ones.
    return Sql.queryBoolean(
        connection,
        """
        SELECT EXISTS (SELECT FROM (SELECT origin FROM rowship.adopted_row ORDER BY counter DESC LIMIT 1) a
          WHERE origin NOT IN (TABLE rowship.approved_adoption))
        """);
  }

  /** Describes the late edits that no table could take. They have the migration number 0. */
  static List<String> describeDiscardedEdits(Connection connection) throws SQLException {
    return Sql.queryStrings(
        connection,
        """
        SELECT format('a replaced head office has edits, such as in %s, that follow a migration which no other office has; they are in '
          'rowship.discarded_value, with migration 0. Write the rows that you need, and then run as a superuser: '
          'DELETE FROM rowship.discarded_entry WHERE version = 0', table_name)
        FROM rowship.discarded_entry WHERE version = 0 ORDER BY table_id LIMIT 1
        """);
  }

  static List<String> findMigrationWaits(Connection connection) throws SQLException {
    List<String> causes = new ArrayList<>(MigrationStore.readDelays(connection));
    causes.addAll(RemovedRows.describeStaleTables(connection));
    return causes;
  }
}
