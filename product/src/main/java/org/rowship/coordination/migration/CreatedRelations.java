package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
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

  /** After a statement with one of these, the current schema can lack an earlier object too. */
  private static final Set<String> REMOVING_KEYWORDS =
      Set.of("drop", "rename", "schema", "constraint", "do");

  private record CreatedObject(String kind, String schemaName, String name) {}

  private CreatedRelations() {}

  /**
   * Looks up the objects that the migrations create. Returns nothing if none of them decides it.
   *
   * @param migrationRows the rows of {@code rowship.migration} as a JSON array
   */
  public static Optional<SchemaBaseline> inferBaseline(Connection connection, String migrationRows)
      throws SQLException {
    Set<String> earlierNames = new HashSet<>();
    boolean lacksObject = false;
    for (String script :
        Sql.query(
            connection,
            "SELECT encoded FROM json_to_recordset(?::json) m (version int, encoded bytea) ORDER BY version",
            row -> Json.decode(row.getBytes(1), Migration.class).change().script(),
            migrationRows)) {
      for (String statement : SqlTokens.splitScript(script)) {
        SqlTokens tokens = new SqlTokens(statement);
        CreatedObject created = findCreatedObject(tokens);
        if (created != null && !earlierNames.contains(created.name())) {
          if (Sql.queryBoolean(
              connection, HAS_OBJECT, created.kind(), created.schemaName(), created.name())) {
            return Optional.of(SchemaBaseline.CURRENT);
          }
          lacksObject |= !script.contains("search_path");
        } else if (!Collections.disjoint(tokens.listValues(), REMOVING_KEYWORDS)) {
          lacksObject = false;
        }
        earlierNames.addAll(tokens.listValues());
        earlierNames.addAll(List.of(ScriptText.listNames(statement)));
      }
    }
    // Without any statement, running the migrations changes nothing twice.
    return lacksObject || earlierNames.isEmpty()
        ? Optional.of(SchemaBaseline.INITIAL)
        : Optional.empty();
  }

  private static @Nullable CreatedObject findCreatedObject(SqlTokens statement) {
    int kindIndex = statement.matches(1, "unique|materialized|unlogged") ? 2 : 1;
    boolean isQualified = statement.matches(kindIndex + 2, ".");
    int nameIndex = kindIndex + (isQualified ? 3 : 1);
    if (!statement.matches(0, "create")
        || !statement.matches(kindIndex, KINDS)
        || !statement.isName(nameIndex)
        || statement.matches(nameIndex, "if|on")) {
      return null;
    }
    // An index is in its table's schema.
    int tableIndex = nameIndex + (statement.matches(nameIndex + 2, "only") ? 3 : 2);
    int schemaIndex = statement.matches(kindIndex, "index") ? tableIndex : kindIndex + 1;
    return new CreatedObject(
        statement.getValue(kindIndex),
        statement.matches(schemaIndex + 1, ".") ? statement.getValue(schemaIndex) : "public",
        statement.getValue(nameIndex));
  }
}
