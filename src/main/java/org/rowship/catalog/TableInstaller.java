package org.rowship.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.knowledge.ChangeId;
import org.rowship.database.Sql;

/** Enables replication of one table, inside the caller's transaction. */
public final class TableInstaller {
  private TableInstaller() {}

  /** Returns the quoted, qualified name of the table that a configuration names. */
  public static String resolveName(Connection connection, String configuredName)
      throws SQLException {
    List<String> names =
        Sql.query(
            connection,
            """
        SELECT c.oid::regclass::text FROM parse_ident(?) parts, pg_class c
        WHERE cardinality(parts) <= 2 AND c.relkind IN ('r', 'p') AND c.oid = to_regclass(
          format('%I.%I', coalesce(parts[cardinality(parts) - 1], 'public'), parts[cardinality(parts)]))
        """,
            row -> row.getString(1),
            configuredName);
    if (names.isEmpty()) {
      throw new IllegalArgumentException(
          "table " + configuredName + " does not exist; create it before enabling replication");
    }
    return names.get(0);
  }

  /** Stamps the existing rows with {@code seed} and starts capturing changes. */
  public static void enableTable(Connection connection, TableConfig config, ChangeId seed)
      throws SQLException {
    String name = resolveName(connection, config.name());
    if (!Sql.queryOne(
        connection,
        "SELECT rowship.get_key_columns(?::regclass) IS NOT NULL",
        row -> row.getBoolean(1),
        name)) {
      throw new IllegalArgumentException(
          "table "
              + name
              + " has no primary key; add one with ALTER TABLE "
              + name
              + " ADD PRIMARY KEY (...)");
    }
    int tableId = Shape.computeId(name);
    StampColumns.addColumns(connection, name, seed, config.token() ? seed.getOfficeId() : 0);
    Sql.update(
        connection,
        "INSERT INTO rowship.replicated_table VALUES (?, ?::regclass, ?, ?)",
        tableId,
        name,
        config.token(),
        config.tokenCondition());
    CaptureTriggers.install(
        connection, CatalogReader.readCatalog(connection).getTable(tableId), seed.getOfficeId());
    Sql.execute(connection, "INSERT INTO rowship.catalog_change DEFAULT VALUES");
  }
}
