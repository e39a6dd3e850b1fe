package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/** Reads the replicated tables with their earlier schema versions. */
public final class CatalogReader {
  private CatalogReader() {}

  public static long readVersion(Connection connection) throws SQLException {
    return Sql.queryLong(connection, "SELECT count(*) FROM rowship.catalog_change");
  }

  public static Catalog readCatalog(Connection connection) throws SQLException {
    long version = readVersion(connection);
    return new Catalog(
        version,
        new SchemaVersionHistory(connection),
        Sql.queryString(
            connection,
            "SELECT coalesce(max(cause), 'a migration has not run here yet, or the offices were installed with different schemas') FROM rowship.migration_failure"),
        TableReader.readTables(connection, Integer.MIN_VALUE, Integer.MAX_VALUE),
        SubsetStore.readScopes(connection, Integer.MIN_VALUE, Integer.MAX_VALUE));
  }

  /** Makes the agent read the catalog again once the transaction has committed. */
  public static void incrementVersion(Connection connection) throws SQLException {
    Sql.execute(connection, "INSERT INTO rowship.catalog_change DEFAULT VALUES");
  }
}
