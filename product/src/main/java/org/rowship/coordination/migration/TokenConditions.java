package org.rowship.coordination.migration;

import com.google.common.collect.Sets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.database.SqlTokens;

/**
 * Refuses a script that can break a {@code token_condition}. PostgreSQL tracks the dependencies of
 * an SQL-standard function body. It resolves the names of a body that is a string only when a
 * branch runs, so a script must leave such a function, and what it names, as they are.
 */
final class TokenConditions {
  private static final String OBJECTS =
      """
      SELECT ARRAY[name, member], identity, definition FROM (
        SELECT pronamespace, proname, proname, 'the function ' || oid::regprocedure, concat(pg_get_function_arguments(oid), prorettype, md5(prosrc))
        FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'rowship'::regnamespace
        UNION ALL SELECT typnamespace, typname, typname, 'the type ' || oid::regtype, '' FROM pg_type WHERE oid >= 16384 AND typrelid = 0 AND typarray <> 0
        UNION ALL SELECT relnamespace, relname, relname, 'the relation ' || oid::regclass, '' FROM pg_class WHERE oid >= 16384 AND relkind NOT IN ('i', 'I', 't')
        UNION ALL SELECT relnamespace, relname, attname, format('the column %s.%I', c.oid::regclass, attname), atttypid::text
        FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE c.oid >= 16384 AND relkind NOT IN ('i', 'I', 't') AND attnum > 0 AND NOT attisdropped
      ) object (namespace, name, member, identity, definition)
      WHERE namespace::regnamespace::text !~ '^(pg_|rowship$|rowship_shadow$)'
        AND EXISTS (SELECT FROM rowship.replicated_table WHERE token_condition ~ '[.]')
      """;

  private static final String STRING_FUNCTIONS =
      ScriptText.CALLED_NAMES
          + """
          SELECT p.oid::regprocedure::text, concat_ws(' ', quote_ident(proname), pg_get_function_arguments(p.oid), prosrc), lanname IN ('sql', 'plpgsql')
          FROM called JOIN pg_proc p ON proname = name JOIN pg_language l ON l.oid = prolang
          WHERE rowship.is_application_object('pg_proc', p.oid, pronamespace) AND prosqlbody IS NULL AND lanname NOT IN ('c', 'internal') ORDER BY 1
          """;

  private final Set<CatalogObject> earlierObjects;

  private record Condition(String tableName, String expression) {}

  /** Code that uses it has each of {@code names}. */
  private record CatalogObject(List<String> names, String identity, String definition) {}

  private record StringFunction(String name, SqlTokens source, boolean isSql) {
    boolean hasComputedSql() {
      return !isSql || source.listValues().contains("execute");
    }

    /** A literal can have a name too, as in {@code nextval('x')}. */
    boolean mentionsName(String objectName) {
      return Pattern.compile("(?iU)(?<!\\w)" + Pattern.quote(objectName) + "(?!\\w)")
          .matcher(isSql ? String.join(" ", source.listValues()) : source.getText())
          .find();
    }
  }

  /** Must precede the script. */
  TokenConditions(Connection connection) throws SQLException {
    earlierObjects = readObjects(connection);
  }

  void checkConditions(Connection connection) throws SQLException {
    Set<CatalogObject> changedObjects =
        Sets.symmetricDifference(earlierObjects, readObjects(connection)).immutableCopy();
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
      } catch (SQLException e) {
        if (SqlStates.isLockFailure(e)) {
          throw e;
        }
        throw createRefusal(condition, "would fail: " + e.getMessage());
      }
      checkFunctions(connection, condition, changedObjects);
    }
  }

  private void checkFunctions(
      Connection connection, Condition condition, Set<CatalogObject> changedObjects)
      throws SQLException {
    for (StringFunction function :
        Sql.query(
            connection,
            STRING_FUNCTIONS,
            row ->
                new StringFunction(
                    row.getString(1), new SqlTokens(row.getString(2)), row.getBoolean(3)),
            (Object) ScriptText.listNames(condition.expression()))) {
      boolean hasComputedSql = function.hasComputedSql();
      List<String> identities =
          changedObjects.stream()
              .filter(
                  object ->
                      (hasComputedSql && earlierObjects.contains(object))
                          || object.names().stream().allMatch(function::mentionsName))
              .map(CatalogObject::identity)
              .distinct()
              .sorted()
              .toList();
      if (!identities.isEmpty()) {
        throw createRefusal(
            condition,
            "calls %s, whose body is a string that PostgreSQL does not check, and the migration changes %s; in this migration, replace that function by one with a RETURN or BEGIN ATOMIC body"
                .formatted(function.name(), String.join(", ", identities)));
      }
    }
  }

  private static Set<CatalogObject> readObjects(Connection connection) throws SQLException {
    return Set.copyOf(
        Sql.query(
            connection,
            OBJECTS,
            row -> new CatalogObject(Sql.getStrings(row, 1), row.getString(2), row.getString(3))));
  }

  private static IllegalArgumentException createRefusal(Condition condition, String cause) {
    return new IllegalArgumentException(
        "the migration is refused for %s: its token_condition '%s' %s"
            .formatted(condition.tableName(), condition.expression(), cause));
  }
}
