package org.rowship.coordination.migration;

import com.google.common.base.Throwables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.util.ServerErrorMessage;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.database.SqlTokens;

/**
 * Guesses which rows have made a script fail, from the error and the script's text, so that a
 * {@link TableCopy} need not hold the whole table. A wrong guess costs only time: each copied row
 * is put back, and the whole table is copied if the script still fails.
 */
final class ViolationQueries {
  /** Each language of the server has "(columns)=(values)" in the error's detail. */
  private static final Pattern KEY_COLUMNS = Pattern.compile("\\((.*?)\\)=\\(", Pattern.DOTALL);

  private static final String PRIMARY_KEY_COLUMNS =
      "SELECT coalesce(string_agg(quote_ident(name), ', '), '') FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, unnest(rowship.get_key_columns(c.oid)) name WHERE nspname = ? AND relname = ?";

  private ViolationQueries() {}

  /**
   * Returns queries of the {@code tableoid} and {@code ctid} of rows of {@code tableName}. They
   * need the script's search path, and can fail, as after a rename in the script.
   */
  static List<String> guessQueries(
      Connection connection, String tableName, String script, SQLException failure)
      throws SQLException {
    ServerErrorMessage error = SqlStates.getServerError(Throwables.getRootCause(failure));
    if (error == null) {
      return List.of();
    }
    String select = "SELECT tableoid, ctid FROM " + tableName;
    Matcher key = KEY_COLUMNS.matcher(String.valueOf(error.getDetail()));
    SqlTokens tokens = new SqlTokens(script);
    List<String> queries = new ArrayList<>();
    if (SqlStates.hasState(failure, SqlStates.NOT_NULL_VIOLATION) && error.getColumn() != null) {
      queries.add(
          "%s WHERE num_nulls(%s) > 0".formatted(select, Sql.quoteIdentifier(error.getColumn())));
    } else if (SqlStates.hasState(failure, "23514")) {
      for (String condition : listConditions(tokens)) {
        queries.add("%s WHERE %s IS FALSE".formatted(select, condition));
      }
    } else if (SqlStates.isUniqueViolation(failure) && key.find()) {
      queries.add(
          "%1$s WHERE (%2$s) IN (SELECT %2$s FROM %3$s GROUP BY %2$s HAVING count(*) > 1)"
              .formatted(select, key.group(1), tableName));
    } else if (SqlStates.hasState(failure, "23503") && key.find()) {
      for (String parentKeys : listParentKeyQueries(connection, tokens)) {
        queries.add(
            "%1$s WHERE (%2$s) IN (SELECT %2$s FROM %3$s EXCEPT %4$s)"
                .formatted(select, key.group(1), tableName, parentKeys));
      }
    }
    return queries;
  }

  /** Returns the condition of each {@code CHECK}, in parentheses. */
  private static List<String> listConditions(SqlTokens script) {
    List<String> conditions = new ArrayList<>();
    for (int index = 0; index < script.size(); index++) {
      if (script.matches(index, "check", "(")) {
        conditions.add(script.slice(index + 1, script.skipParentheses(index + 1)).getText());
      }
    }
    return conditions;
  }

  /** Returns a query of the referenced values for each {@code REFERENCES} clause. */
  private static List<String> listParentKeyQueries(Connection connection, SqlTokens script)
      throws SQLException {
    List<String> queries = new ArrayList<>();
    for (int index = 0; index < script.size(); index++) {
      if (script.matches(index, "references") && script.isName(index + 1)) {
        int end = index + (script.matches(index + 2, ".") ? 4 : 2);
        String parentName = script.slice(index + 1, end).getText();
        String columns =
            script.matches(end, "(")
                ? script.slice(end + 1, script.skipParentheses(end) - 1).getText()
                : readPrimaryKey(
                    connection,
                    script.matches(index + 2, ".") ? script.getValue(index + 1) : "public",
                    script.getValue(end - 1));
        queries.add("SELECT %s FROM %s".formatted(columns, parentName));
      }
    }
    return queries;
  }

  private static String readPrimaryKey(Connection connection, String schemaName, String tableName)
      throws SQLException {
    return Sql.queryString(connection, PRIMARY_KEY_COLUMNS, schemaName, tableName);
  }
}
