package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/** The triggers with which the fix script replaces a foreign key's actions on a local table. */
public final class CascadeTriggers {
  private CascadeTriggers() {}

  /** Replaces those of release 0.2.0, which a schema or a migration of that release can create. */
  public static void replaceOutdatedTriggers(Connection connection) throws SQLException {
    Sql.executeGenerated(connection, "SELECT rowship.list_cascade_replacements()");
  }
}
