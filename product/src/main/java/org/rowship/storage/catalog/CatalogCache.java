package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;

/** Holds the newest catalog that any of the agent's threads has read. */
public final class CatalogCache {
  private volatile Catalog catalog;

  public CatalogCache(Connection connection) throws SQLException {
    catalog = CatalogReader.readCatalog(connection);
  }

  public Catalog get() {
    return catalog;
  }

  /** Reads the catalog again if DDL has changed it. */
  public synchronized Catalog refresh(Connection connection) throws SQLException {
    if (CatalogReader.readVersion(connection) != catalog.getVersion()) {
      catalog = CatalogReader.readCatalog(connection);
    }
    return catalog;
  }
}
