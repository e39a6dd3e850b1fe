package org.rowship.catalog;

import java.sql.SQLException;
import java.util.List;
import org.rowship.core.topology.Topology;
import org.rowship.database.Database;

/**
 * Placeholder for the engine's installer: it does nothing. On a merge conflict, keep the engine's
 * file.
 */
public final class Installer {
  private Installer() {}

  public static void initialize(Database database, Topology topology, List<TableConfig> tables)
      throws SQLException {
    database.connect().close();
  }

  public static void join(Database database, int officeId, List<TableConfig> tables)
      throws SQLException {
    database.connect().close();
  }
}
