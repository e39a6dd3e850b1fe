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

  private RestrictedSearchPath() {}

  static void runScript(Connection connection, String script) throws SQLException {
    if (!isRestricted(connection)) {
      ScriptRunner.executeSql(connection, script);
      return;
    }
    Savepoint start = connection.setSavepoint();
    try {
      ScriptRunner.executeSql(connection, script);
    } catch (SQLException e) {
      if (!isCorrectable(e)) {
        throw e;
      }
      connection.rollback(start);
      ScriptRunner.deallocateStatements(connection);
      // An earlier statement may create the function.
      for (ScriptText.Statement statement : new ScriptText(script).getStatements()) {
        runStatement(connection, ScriptRunner.toInnerStatement(statement.text()));
      }
    }
    connection.releaseSavepoint(start);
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

  private static boolean isCorrectable(SQLException failure) {
    return SqlStates.hasState(failure, ScriptRunner.UNDEFINED_NAME)
        || AttachedIdentities.isRefusal(failure);
  }

  private static boolean isRestricted(Connection connection) throws SQLException {
    return connection.getMetaData().getDatabaseMajorVersion() >= FIRST_MAJOR_VERSION;
  }
}
