package org.rowship.coordination.migration;

import com.google.common.base.Throwables;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import java.util.regex.Pattern;
import org.postgresql.util.ServerErrorMessage;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;

/**
 * Runs a script that an older PostgreSQL may have accepted. From version 17, an index or a
 * materialized view is built without the session's search path, so a function with unqualified
 * names in its body needs a path of its own.
 */
final class RestrictedSearchPath {
  private static final int FIRST_MAJOR_VERSION = 17;
  private static final Pattern ANY_STATEMENT = Pattern.compile("^");
  private static final String PATH_FIXES =
      "SELECT rowship.list_search_path_fixes(%s::pg_catalog.text, pg_catalog.current_setting('search_path'))";

  private static final String FOREIGN_FUNCTIONS =
      "SELECT * FROM rowship.list_foreign_function_builds()";

  private RestrictedSearchPath() {}

  /**
   * Repeats the builds of this transaction that call another role's function, under the search path
   * of version 17. The script's role could not correct that function at another office.
   */
  static void checkForeignFunctions(Connection connection) throws SQLException {
    for (List<String> build :
        Sql.query(
            connection, FOREIGN_FUNCTIONS, row -> List.of(row.getString(1), row.getString(2)))) {
      Savepoint start = connection.setSavepoint();
      try {
        ScriptRunner.executeSql(
            connection, "SET LOCAL search_path = pg_catalog, pg_temp;" + build.get(0));
      } catch (SQLException e) {
        if (!SqlStates.hasState(e, ScriptRunner.UNDEFINED_NAME)) {
          throw e;
        }
        throw new IllegalArgumentException(
            "from PostgreSQL 17, %s fails: %s; first run this as the function's owner at each office: ALTER FUNCTION %s SET search_path = public, pg_temp"
                .formatted(build.get(0), e.getMessage(), build.get(1)),
            e);
      }
      connection.rollback(start);
      connection.releaseSavepoint(start);
    }
  }

  /**
   * Each retry gives the script's search path to the functions in the error's context, or removes
   * {@link AttachedIdentities}. Objects that the statement creates get {@link BlockCorrections}.
   */
  static void runStatement(Connection connection, String statement) throws SQLException {
    if (!isRestricted(connection)) {
      ScriptRunner.executeSql(connection, statement);
      return;
    }
    BlockCorrections corrections = new BlockCorrections();
    for (boolean isDone = false; !isDone; ) {
      Savepoint start = connection.setSavepoint();
      try {
        ScriptRunner.executeSql(connection, corrections.rewriteStatement(connection, statement));
        isDone = true;
      } catch (SQLException e) {
        ServerErrorMessage error = SqlStates.getServerError(Throwables.getRootCause(e));
        if (error == null || !isCorrectable(e)) {
          throw e;
        }
        connection.rollback(start);
        String context = String.valueOf(error.getWhere());
        boolean isAttachment = AttachedIdentities.isRefusal(e);
        String query =
            isAttachment
                ? AttachedIdentities.buildRemovalQuery(statement, context)
                : PATH_FIXES.formatted(Sql.quoteLiteral(context));
        List<String> alterations = Sql.queryStrings(connection, query);
        if (!alterations.isEmpty()) {
          Sql.execute(connection, String.join(";", alterations));
        } else if (!corrections.addCorrection(
            query, isAttachment ? AttachedIdentities.BLOCK_STATEMENT : ANY_STATEMENT)) {
          throw e;
        }
      }
      connection.releaseSavepoint(start);
    }
  }

  /**
   * Gives the session's search path to the functions in which {@code failure} arose, and returns
   * whether there were any.
   */
  static boolean correctFunctions(Connection connection, SQLException failure) throws SQLException {
    ServerErrorMessage error = SqlStates.getServerError(Throwables.getRootCause(failure));
    if (error == null || !isRestricted(connection)) {
      return false;
    }
    List<String> alterations =
        Sql.queryStrings(
            connection, PATH_FIXES.formatted(Sql.quoteLiteral(String.valueOf(error.getWhere()))));
    for (String alteration : alterations) {
      Sql.execute(connection, alteration);
    }
    return !alterations.isEmpty();
  }

  private static boolean isCorrectable(SQLException failure) {
    return SqlStates.hasState(failure, ScriptRunner.UNDEFINED_NAME)
        || AttachedIdentities.isRefusal(failure);
  }

  private static boolean isRestricted(Connection connection) throws SQLException {
    return connection.getMetaData().getDatabaseMajorVersion() >= FIRST_MAJOR_VERSION;
  }
}
