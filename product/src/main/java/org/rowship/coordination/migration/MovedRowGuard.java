package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.replication.exchange.SnapshotHorizon;

/**
 * Refuses the older MVCC snapshots that query a new partition to which a migration has moved rows.
 * They have those rows in the default partition, which the planner prunes by the current catalog.
 * The planner evaluates the expression of a statistics object for each query of its table.
 */
final class MovedRowGuard {
  private static final String CREATE_CHECKS =
      """
      SELECT format('CREATE STATISTICS IF NOT EXISTS rowship.%I ON (rowship.refuse_snapshot_before_partition(%L)) FROM %s',
        'moved_row_check_' || relid::oid, new_partition::oid, relid)
      FROM unnest(?::regclass[]) new_partition, pg_partition_tree(new_partition) WHERE isleaf AND pg_relation_size(relid) > 0
      """;

  private static final String DROP_CHECKS =
      """
      SELECT format('DROP STATISTICS IF EXISTS rowship.%I', stxname) FROM pg_statistic_ext
      WHERE stxnamespace = 'rowship'::regnamespace AND starts_with(stxname, 'moved_row_check_')
      """;

  private MovedRowGuard() {}

  /** Runs in the migration's transaction, after the rows were moved. */
  static void installChecks(Connection connection) throws SQLException {
    String[] names =
        NewPartitions.readPartitions(connection).stream()
            .map(NewPartitions.Partition::name)
            .toArray(String[]::new);
    Sql.execute(connection, "SET LOCAL session_replication_role = replica");
    Sql.executeGenerated(connection, CREATE_CHECKS, (Object) names);
    Sql.execute(connection, "SET LOCAL session_replication_role = origin");
  }

  /**
   * Removes the checks if each MVCC snapshot includes the migrations and no lock is in the way.
   * Takes an auto-commit connection.
   */
  static void tryRemoveChecks(Connection connection) throws SQLException {
    List<String> statements = Sql.queryStrings(connection, DROP_CHECKS);
    if (statements.isEmpty() || !SnapshotHorizon.isAllVisible(connection, "rowship.migration")) {
      return;
    }
    try {
      for (String statement : statements) {
        Sql.execute(
            connection,
            "BEGIN; SET LOCAL session_replication_role = replica; SET LOCAL lock_timeout = 200; %s; COMMIT"
                .formatted(statement));
      }
    } catch (SQLException e) {
      if (!SqlStates.isLockFailure(e)) {
        throw e;
      }
      Sql.execute(connection, "ROLLBACK");
    }
  }
}
