package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/** The triggers that perform a foreign key's actions on a local table for applied changes. */
public final class CascadeTriggers {
  private CascadeTriggers() {}

  /**
   * Replaces those of releases before 0.4.0, which a schema or a migration of such a release can
   * create.
   */
  public static void replaceOutdatedTriggers(Connection connection) throws SQLException {
    Sql.executeGenerated(connection, "SELECT rowship.list_cascade_replacements()");
  }
}
