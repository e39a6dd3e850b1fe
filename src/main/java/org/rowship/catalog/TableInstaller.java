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
    checkColumnNames(connection, name);
    int tableId = Shape.computeId(name);

    Sql.update(
        connection,
        "INSERT INTO rowship.replicated_table VALUES (?, ?::regclass, ?, ?)",
        tableId,
        name,
        config.token(),
        config.tokenCondition());
    SerialColumns.adaptColumns(connection, name);
    DdlGuard.checkTable(connection, name);
    StampColumns.addColumns(connection, name, seed, config.token() ? seed.getOfficeId() : 0);
    Table table = CatalogReader.readCatalog(connection).getTable(tableId);
    TokenSql.protectSeededRows(connection, table);
    CaptureTriggers.install(connection, table, seed.getOfficeId());
    Sql.execute(connection, "INSERT INTO rowship.catalog_change DEFAULT VALUES");
  }

  private static void checkColumnNames(Connection connection, String name) throws SQLException {
    if (!Sql.query(
            connection,
            "SELECT FROM rowship.replicated_table WHERE relation = ?::regclass",
            row -> true,
            name)
        .isEmpty()) {
      throw new IllegalArgumentException("table " + name + " is already replicated");
    }
    List<String> clashes =
        Sql.query(
            connection,
            "SELECT attname FROM pg_attribute WHERE attrelid = ?::regclass AND attname::text = ANY (?)",
            row -> row.getString(1),
            name,
            StampColumns.NAMES.toArray(String[]::new));
    if (!clashes.isEmpty()) {
      throw new IllegalArgumentException(
          "table %1$s has the column %2$s, and Rowship adds one of that name; run ALTER TABLE %1$s RENAME %2$s TO another name"
              .formatted(name, clashes.get(0)));
    }
  }
}
