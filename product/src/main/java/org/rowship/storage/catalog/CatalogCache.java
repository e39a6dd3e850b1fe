package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.ApplicationSettings;

/** Holds the newest catalog that any of the agent's threads has read. */
public final class CatalogCache {
  private volatile Catalog catalog;
  private volatile ApplicationSettings applicationSettings;

  public CatalogCache(Connection connection) throws SQLException {
    catalog = CatalogReader.readCatalog(connection);
    applicationSettings = ApplicationSettings.read(connection);
  }

  public ApplicationSettings getApplicationSettings() {
    return applicationSettings;
  }

  /**
   * The settings also depend on functions and server settings, which the catalog's version omits.
   */
  public synchronized void refreshApplicationSettings(Connection connection) throws SQLException {
    applicationSettings = ApplicationSettings.read(connection);
  }

  public Catalog get() {
    return catalog;
  }

  /** Reads the catalog again if DDL has changed it. */
  public synchronized Catalog refresh(Connection connection) throws SQLException {
    if (CatalogReader.readVersion(connection) != catalog.getVersion()) {
      Catalog current =
          ApplicationSettings.callWithFixedSettings(connection, CatalogReader::readCatalog);
      refreshApplicationSettings(connection);
      catalog = current;
    }
    return catalog;
  }
}
