package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.replication.exchange.SnapshotHorizon;
import org.rowship.storage.catalog.RewrittenRows;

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
      WHERE stxnamespace = 'rowship'::regnamespace AND stxname ~ '^(moved_row|rewrite)_check_'
      """;

  /**
   * {@code LIKE ... INCLUDING STATISTICS} copies a check, also another guard's, into the new
   * table's schema. The parameter limits the result to this transaction's copies.
   */
  private static final String DROP_COPIES =
      """
      SELECT format('DROP STATISTICS IF EXISTS %s.%I', stxnamespace::regnamespace, stxname) FROM pg_statistic_ext
      WHERE stxnamespace::regnamespace::text NOT IN ('rowship', 'rowship_shadow') AND oid IN (
          SELECT objid FROM pg_depend WHERE classid = 'pg_statistic_ext'::regclass AND starts_with(refobjid::regproc::text, 'rowship.refuse_'))
        AND pg_has_role(stxowner, 'USAGE') AND has_schema_privilege(stxnamespace, 'USAGE')
        AND NOT pg_is_other_temp_schema(stxnamespace) AND (NOT ? OR rowship.is_own_xmin(xmin))
      """;

  private MovedRowGuard() {}

  /** Runs in the migration's transaction, after its script. */
  static void removeNewCopies(Connection connection) throws SQLException {
    Sql.executeGenerated(connection, DROP_COPIES, true);
  }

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
   * Removes the checks' copies, and the checks if each MVCC snapshot includes the migrations,
   * unless a lock conflicts. A running dump would lack the definition of a dropped check. Takes an
   * auto-commit connection.
   */
  static void tryRemoveChecks(Connection connection) throws SQLException {
    List<String> statements = new ArrayList<>(Sql.queryStrings(connection, DROP_CHECKS));
    if (!statements.isEmpty()
        && (!SnapshotHorizon.isAllVisible(connection, "rowship.migration")
            || RewrittenRows.isDumpRunning(connection))) {
      statements.clear();
    }
    statements.addAll(Sql.queryStrings(connection, DROP_COPIES, false));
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
