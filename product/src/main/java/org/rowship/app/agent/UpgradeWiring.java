package org.rowship.app.agent;

import java.sql.SQLException;
import org.rowship.coordination.migration.MigrationService;
import org.rowship.platform.routing.Rpc;

/** Starts the services for schema migrations. */
final class UpgradeWiring {

  private UpgradeWiring() {}

  static void start(OfficeContext office, Engine engine, Rpc rpc) throws SQLException {
    MigrationService.startService(office.database, engine, rpc, office.tasks);
  }
}
