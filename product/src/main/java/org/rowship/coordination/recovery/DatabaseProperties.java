package org.rowship.coordination.recovery;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaScripts;

/** Carries the database's owner, privileges and settings through a dump, which omits them. */
public final class DatabaseProperties {
  private DatabaseProperties() {}

  /** Records the properties, after adding those that a restored database lacks. */
  public static void synchronizeProperties(Connection connection) throws SQLException {
    if (SchemaScripts.isInstalled(connection, "superuser/33_database_properties.sql")) {
      Sql.execute(connection, "SELECT rowship.synchronize_database_properties()");
    }
  }
}
