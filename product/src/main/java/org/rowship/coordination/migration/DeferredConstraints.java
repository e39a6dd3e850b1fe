package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Table;

/**
 * Ends a circular wait: a migration's constraint needs corrections that only a snapshot holds, and
 * the snapshot needs the columns of that migration or a later one. The migrations run without the
 * constraint, which is created after the merge.
 */
final class DeferredConstraints {
  private static final String DEFER =
      """
      WITH added AS (SELECT * FROM rowship.list_constraints(?::regclass) WHERE id <> ALL (?)), stored AS (
        INSERT INTO rowship.deferred_constraint SELECT create_statement, is_foreign_key, ?, ? FROM added)
      SELECT drop_statement FROM added ORDER BY is_foreign_key DESC
      """;

  private DeferredConstraints() {}

  static List<Integer> readTableIds(Connection connection) throws SQLException {
    return Sql.queryInts(connection, "SELECT DISTINCT table_id FROM rowship.deferred_constraint");
  }

  /** Drops the constraints that the emptied tables have gained, and puts their rows back. */
  static void deferConstraints(Connection connection, List<TableCopy> copies, int version)
      throws SQLException {
    for (TableCopy copy : copies) {
      Table table = copy.readCurrentTable();
      executeResults(connection, DEFER, table.name(), copy.getConstraintIds(), table.id(), version);
    }
    for (TableCopy copy : copies) {
      copy.restoreRows();
    }
  }

  static void createConstraints(Connection connection) throws SQLException {
    executeResults(
        connection,
        "WITH d AS (DELETE FROM rowship.deferred_constraint RETURNING *) SELECT create_statement FROM d ORDER BY is_foreign_key");
  }

  private static void executeResults(Connection connection, String query, Object... parameters)
      throws SQLException {
    for (String statement : Sql.queryStrings(connection, query, parameters)) {
      ApplicationSettings.executeScript(connection, statement);
    }
  }
}
