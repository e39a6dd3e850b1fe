package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;

/**
 * Refuses a script after which a {@code token_condition} fails. A condition has no dependencies in
 * the catalog, so the script need not have altered its table.
 */
final class TokenConditions {
  private record Condition(String tableName, String expression) {}

  private TokenConditions() {}

  static void checkConditions(Connection connection) throws SQLException {
    for (Condition condition :
        Sql.query(
            connection,
            "SELECT relation::text, token_condition FROM rowship.replicated_table JOIN pg_class c ON c.oid = relation WHERE token_condition IS NOT NULL",
            row -> new Condition(row.getString(1), row.getString(2)))) {
      try {
        Sql.execute(
            connection,
            "SELECT FROM %s t WHERE (\n%s\n) LIMIT 0"
                .formatted(condition.tableName(), condition.expression()));
        evaluateCondition(connection, condition);
      } catch (SQLException e) {
        if (SqlStates.isLockFailure(e)) {
          throw e;
        }
        throw new IllegalArgumentException(
            "the migration is refused for %s: its token_condition '%s' would fail: %s"
                .formatted(condition.tableName(), condition.expression(), e.getMessage()),
            e);
      }
    }
  }

  /**
   * The names in a function's body are resolved only when it runs. An empty table supplies a row of
   * nulls, which the function may reject with another error.
   */
  private static void evaluateCondition(Connection connection, Condition condition)
      throws SQLException {
    Savepoint start = connection.setSavepoint();
    try {
      ApplicationSettings.executeScript(
          connection,
          "SELECT (\n%s\n) FROM (SELECT) one LEFT JOIN (TABLE %s LIMIT 1) t ON true"
              .formatted(condition.expression(), condition.tableName()));
    } catch (SQLException e) {
      if (SqlStates.hasState(e, ScriptRunner.UNDEFINED_NAME)) {
        throw e;
      }
    }
    connection.rollback(start);
    connection.releaseSavepoint(start);
  }
}
