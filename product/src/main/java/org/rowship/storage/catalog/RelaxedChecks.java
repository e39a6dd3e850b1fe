package org.rowship.storage.catalog;

import com.google.common.base.Throwables;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.ServerErrorMessage;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;

/**
 * The {@code CHECK} and {@code NOT NULL} constraints that bind applications, but admit the rows
 * that Rowship applies. See {@code routines/69_relaxed_check.sql}.
 */
public final class RelaxedChecks {
  private static final String VIOLATION_STATES = "23502|23514";

  /** A row of {@code rowship.list_relaxed_checks}. */
  public record Check(
      int tableId,
      String memberName,
      String name,
      String condition,
      boolean isReported,
      String restoreStatement,
      String unvalidatedStatement,
      String operatorSchemas) {
    /**
     * Returns the query of {@code selectList} for each violating row. It needs {@code
     * operatorSchemas}.
     */
    public String selectViolations(String selectList) {
      return "SELECT %s FROM %s WHERE (%s) IS FALSE".formatted(selectList, memberName, condition);
    }
  }

  /** The constraint that an error names. {@code constraintName} is null for {@code NOT NULL}. */
  public record Rejection(
      String schemaName,
      String tableName,
      @Nullable String constraintName,
      @Nullable String columnName) {}

  /** A row of {@code rowship.find_check_relaxation}. */
  public record Relaxation(String statement, String description, boolean isDirect) {}

  private RelaxedChecks() {}

  public static List<Check> readChecks(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        "SELECT * FROM rowship.list_relaxed_checks()",
        row ->
            new Check(
                row.getInt(1),
                row.getString(2),
                row.getString(3),
                row.getString(4),
                row.getBoolean(5),
                row.getString(6),
                row.getString(7),
                row.getString(8)));
  }

  /**
   * Returns nothing unless a table's {@code CHECK} or {@code NOT NULL} has caused {@code failure}.
   */
  public static Optional<Rejection> findRejection(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    ServerErrorMessage error = SqlStates.getServerError(cause);
    return error != null
            && SqlStates.hasState(cause, VIOLATION_STATES)
            && error.getSchema() != null
            && error.getTable() != null
        ? Optional.of(
            new Rejection(
                error.getSchema(), error.getTable(), error.getConstraint(), error.getColumn()))
        : Optional.empty();
  }

  /** Returns nothing if the constraint cannot be relaxed, or is so already. */
  public static Optional<Relaxation> findRelaxation(Connection connection, Rejection rejection)
      throws SQLException {
    return Sql.queryFirst(
        connection,
        "SELECT * FROM rowship.find_check_relaxation(?, ?, ?::text, ?::text)",
        row -> new Relaxation(row.getString(1), row.getString(2), row.getBoolean(3)),
        rejection.schemaName(),
        rejection.tableName(),
        rejection.constraintName(),
        rejection.columnName());
  }

  /**
   * Runs {@code write} in the caller's transaction, and repeats it after relaxing each constraint
   * that rejects it.
   */
  public static void runRelaxing(Connection connection, Sql.Action write) throws SQLException {
    while (true) {
      Savepoint start = connection.setSavepoint();
      try {
        write.run();
        connection.releaseSavepoint(start);
        return;
      } catch (SQLException e) {
        connection.rollback(start);
        connection.releaseSavepoint(start);
        Rejection rejection = findRejection(e).orElseThrow(() -> e);
        Sql.execute(
            connection, findRelaxation(connection, rejection).orElseThrow(() -> e).statement());
      }
    }
  }

  /**
   * Runs {@code script} with the application's settings, and with {@code schemas} after its search
   * path.
   */
  public static void executeWithSchemas(Connection connection, String schemas, String script)
      throws SQLException {
    ApplicationSettings.runUpdate(
        connection,
        unused ->
            Sql.call(connection, "SELECT rowship.execute_with_schemas(?, ?)", schemas, script));
  }

  /** Returns whether a row violates {@code check}. Needs a transaction, and scans the table. */
  public static boolean isViolated(Connection connection, Check check) throws SQLException {
    executeWithSchemas(
        connection,
        check.operatorSchemas(),
        "SELECT pg_catalog.set_config('rowship.is_violated', EXISTS (%s)::pg_catalog.text, true)"
            .formatted(check.selectViolations("")));
    return Sql.queryBoolean(connection, "SELECT current_setting('rowship.is_violated')::boolean");
  }

  /**
   * Gives a table whose replication ends ordinary constraints. One that a row violates becomes a
   * {@code NOT VALID} check. So does each one for a superuser, who must not run the owner's
   * functions.
   */
  public static void restoreChecks(Connection connection, int tableId) throws SQLException {
    for (Check check : readChecks(connection)) {
      if (check.tableId() == tableId) {
        ApplicationSettings.executeScript(
            connection,
            Sql.queryBoolean(connection, "SELECT current_setting('is_superuser')::boolean")
                    || isViolated(connection, check)
                ? check.unvalidatedStatement()
                : check.restoreStatement());
      }
    }
  }
}
