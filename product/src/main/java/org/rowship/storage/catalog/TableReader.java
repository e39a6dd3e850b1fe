package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Reads replicated tables from PostgreSQL's catalog. */
public final class TableReader {
  private TableReader() {}

  public static Table readTable(Connection connection, int tableId) throws SQLException {
    return CatalogReader.readCatalog(connection).getTable(tableId);
  }

  public static @Nullable Table findTable(Connection connection, int tableId) throws SQLException {
    return CatalogReader.readCatalog(connection).getTables().stream()
        .filter(table -> table.id() == tableId)
        .findFirst()
        .orElse(null);
  }
}
