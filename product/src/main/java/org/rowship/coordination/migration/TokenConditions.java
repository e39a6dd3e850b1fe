package org.rowship.coordination.migration;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;

/**
 * Refuses a script after which a {@code token_condition} fails. A condition has no dependencies in
 * the catalog, so the script need not have altered its table.
 */
final class TokenConditions {
  /**
   * Each function as {@code name(} and each relation as {@code name}, with and without a schema.
   */
  private static final String NAMES =
      """
      SELECT unnest(ARRAY[name, namespace::regnamespace || '.' || name]) FROM (
        SELECT pronamespace, proname || '(' FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT relnamespace, relname::text FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f')) object (namespace, name)
      WHERE EXISTS (SELECT FROM rowship.replicated_table WHERE token_condition IS NOT NULL)
      """;

  /** Matches a function's or a relation's name in the form of {@link #NAMES}. */
  private static final Pattern REFERENCE =
      Pattern.compile("(?U)[\\w.]+\\(|(?<=\\b(?:from|join) )[\\w.]++(?!\\()");

  private final Set<String> earlierNames;
  private final Map<String, CalledFunctions> functionsByExpression = new HashMap<>();

  private record Condition(String tableName, String expression) {}

  /** Must precede the script. */
  TokenConditions(Connection connection) throws SQLException {
    earlierNames = Set.copyOf(Sql.queryStrings(connection, NAMES));
    for (Condition condition : readConditions(connection)) {
      if (!functionsByExpression.containsKey(condition.expression())) {
        functionsByExpression.put(
            condition.expression(), new CalledFunctions(connection, condition.expression()));
      }
    }
  }

  private static List<Condition> readConditions(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        "SELECT relation::text, token_condition FROM rowship.replicated_table JOIN pg_class c ON c.oid = relation WHERE token_condition IS NOT NULL",
        row -> new Condition(row.getString(1), row.getString(2)));
  }

  void checkConditions(Connection connection) throws SQLException {
    Set<String> removedNames =
        Sets.difference(earlierNames, Set.copyOf(Sql.queryStrings(connection, NAMES)));
    for (Condition condition : readConditions(connection)) {
      try {
        Sql.execute(
            connection,
            "SELECT FROM %s t WHERE (\n%s\n) LIMIT 0"
                .formatted(condition.tableName(), condition.expression()));
        evaluateCondition(connection, condition);
        checkReferences(connection, condition, removedNames);
        requireNonNull(functionsByExpression.get(condition.expression())).checkNames();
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

  /** One row does not reach each branch of a function, so its body is searched too. */
  private static void checkReferences(
      Connection connection, Condition condition, Set<String> removedNames) throws SQLException {
    for (String source : ScriptText.readSources(connection, condition.expression())) {
      for (ScriptText.Statement statement : new ScriptText(source).getStatements()) {
        String code =
            statement.code().toLowerCase(Locale.ROOT).replaceAll("\\s+", " ").replace(" (", "(");
        for (Matcher reference = REFERENCE.matcher(code); reference.find(); ) {
          if (removedNames.contains(reference.group())) {
            throw new SQLException(
                "a function that it calls still uses " + reference.group().replace("(", "()"));
          }
        }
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
