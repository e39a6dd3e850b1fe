package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Sql;

/** Reads the replicated tables with their earlier schema versions. */
public final class CatalogReader {
  private CatalogReader() {}

  public static long readVersion(Connection connection) throws SQLException {
    return Sql.queryLong(connection, "SELECT count(*) FROM rowship.catalog_change");
  }

  public static Catalog readCatalog(Connection connection) throws SQLException {
    long version = readVersion(connection);
    SchemaVersionHistory history = new SchemaVersionHistory(connection);
    List<Table> tables = TableReader.readTables(connection, Integer.MIN_VALUE, Integer.MAX_VALUE);
    return new Catalog(
        version,
        history,
        Sql.queryString(
            connection,
            "SELECT coalesce(max(cause), 'a migration has not run here yet, or the offices were installed with different schemas') FROM rowship.migration_failure"),
        tables,
        WriterStore.readRule(connection, tables),
        SubsetStore.readScopes(connection, Integer.MIN_VALUE, Integer.MAX_VALUE));
  }

  /** Makes the agent read the catalog again once the transaction has committed. */
  public static void incrementVersion(Connection connection) throws SQLException {
    Sql.execute(connection, "INSERT INTO rowship.catalog_change DEFAULT VALUES");
  }
}
