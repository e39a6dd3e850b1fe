package org.rowship.replication.exchange;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Sql;

/**
 * Refuses the queries of a standby's {@code REPEATABLE READ} transaction that spans an exchange. It
 * may have read the old files and released its locks by a rollback to a savepoint. The planner
 * evaluates the expression of a statistics object for each query of its table.
 */
public final class StandbyGuard {
  private static final String MAY_HAVE_STANDBY =
      """
      SELECT current_setting('archive_mode') <> 'off' OR EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'physical')
        OR EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'walsender' AND datname IS NULL)
      """;

  private static final String CREATE_CHECKS =
      """
      SELECT format('CREATE STATISTICS IF NOT EXISTS rowship_shadow.%I ON (rowship.refuse_snapshot_before_exchange()) FROM %s',
        'standby_check_' || member::oid, member)
      FROM unnest(?::text[]::regclass[]) member
      """;

  private static final String DROP_CHECKS =
      "SELECT format('DROP STATISTICS IF EXISTS rowship_shadow.%I', stxname) FROM pg_statistic_ext WHERE stxnamespace = to_regnamespace('rowship_shadow') AND starts_with(stxname, 'standby_check_')";

  private StandbyGuard() {}

  /**
   * Runs in the exchange's transaction, and does nothing on a server without signs of a standby.
   */
  static void installChecks(Connection connection, List<String> tableNames) throws SQLException {
    if (mayHaveStandby(connection)) {
      Sql.executeGenerated(connection, CREATE_CHECKS, (Object) tableNames.toArray(String[]::new));
    }
  }

  public static boolean mayHaveStandby(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, MAY_HAVE_STANDBY);
  }

  /** Returns the statements that drop the checks. */
  static List<String> readRemovals(Connection connection) throws SQLException {
    return Sql.queryStrings(connection, DROP_CHECKS);
  }

  /** Returns whether an MVCC snapshot that precedes the last exchange may remain. */
  static boolean isNeeded(Connection connection) throws SQLException {
    return !SnapshotHorizon.isAllVisible(connection, "rowship.exchanged_snapshot");
  }
}
