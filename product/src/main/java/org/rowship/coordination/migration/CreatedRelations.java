package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTokens;

/** Tells a database that already has the result of the migrations from one that must run them. */
public final class CreatedRelations {
  /** The parameters are the keyword after {@code CREATE}, the schema and the name. */
  private static final String HAS_OBJECT =
      """
      SELECT EXISTS (
        SELECT FROM pg_namespace n, (SELECT ?::text, ?::name, ?::name) p (kind, schema_name, name)
        WHERE CASE kind WHEN 'schema' THEN nspname = name ELSE nspname = schema_name AND CASE
          WHEN kind IN ('type', 'domain') THEN EXISTS (SELECT FROM pg_type WHERE typnamespace = n.oid AND typname = name)
          WHEN kind = 'collation' THEN EXISTS (SELECT FROM pg_collation WHERE collnamespace = n.oid AND collname = name)
          ELSE EXISTS (SELECT FROM pg_class WHERE relnamespace = n.oid AND relname = name) END END)
      """;

  /** A function is not among them, because its name does not identify it. */
  private static final String KINDS = "table|index|view|sequence|type|domain|collation|schema";

  private CreatedRelations() {}

  /**
   * Returns whether a migration creates an object that exists, and that no earlier statement names.
   *
   * @param migrationRows the rows of {@code rowship.migration} as a JSON array
   */
  public static boolean hasCreatedRelation(Connection connection, String migrationRows)
      throws SQLException {
    Set<String> earlierNames = new HashSet<>();
    for (String script :
        Sql.query(
            connection,
            "SELECT encoded FROM json_to_recordset(?::json) m (version int, encoded bytea) ORDER BY version",
            row -> Json.decode(row.getBytes(1), Migration.class).change().script(),
            migrationRows)) {
      for (String statement : SqlTokens.splitScript(script)) {
        SqlTokens tokens = new SqlTokens(statement);
        if (createsExistingObject(connection, tokens, earlierNames)) {
          return true;
        }
        earlierNames.addAll(tokens.listValues());
        earlierNames.addAll(List.of(ScriptText.listNames(statement)));
      }
    }
    return false;
  }

  private static boolean createsExistingObject(
      Connection connection, SqlTokens statement, Set<String> earlierNames) throws SQLException {
    int kindIndex = statement.matches(1, "unique|materialized|unlogged") ? 2 : 1;
    boolean isQualified = statement.matches(kindIndex + 2, ".");
    int nameIndex = kindIndex + (isQualified ? 3 : 1);
    return statement.matches(0, "create")
        && statement.matches(kindIndex, KINDS)
        && statement.isName(nameIndex)
        && !statement.matches(nameIndex, "if|on")
        && !earlierNames.contains(statement.getValue(nameIndex))
        && Sql.queryBoolean(
            connection,
            HAS_OBJECT,
            statement.getValue(kindIndex),
            isQualified ? statement.getValue(kindIndex + 1) : "public",
            statement.getValue(nameIndex));
  }
}
