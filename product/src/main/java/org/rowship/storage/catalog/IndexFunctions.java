package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;

/**
 * The planner inlines the SQL functions of a table's indexes. If one of them has an unqualified
 * name, any query on the table fails under Rowship's search path, as do autovacuum's {@code
 * ANALYZE} and a restore. So such a function gets a search path of its own.
 */
public final class IndexFunctions {
  private static final String SCRIPT = Sql.readScript("index_functions.sql");

  private final CatalogCache catalogs;
  private long checkedVersion = -1;

  public IndexFunctions(CatalogCache catalogs) {
    this.catalogs = catalogs;
  }

  /** Checks all tables once for each catalog version, if they have such functions at all. */
  public void checkTables(ConnectionPool pool) throws SQLException {
    Catalog catalog = catalogs.get();
    if (catalog.getVersion() != checkedVersion
        && catalogs.getApplicationSettings().extendsSearchPath()) {
      checkedVersion = catalog.getVersion();
      for (Table table : catalog.getTables()) {
        pool.run(connection -> pinSearchPath(connection, table.name()));
      }
    }
  }

  /**
   * Changes nothing unless a query on the table would fail. It needs the owner of each function
   * that is not an extension's.
   */
  public static void pinSearchPath(Connection connection, String tableName) throws SQLException {
    Sql.execute(
        connection,
        "DO " + Sql.quoteLiteral(SCRIPT.replace("${table}", Sql.quoteLiteral(tableName))));
  }
}
