package org.rowship.app.agent;

import java.sql.SQLException;
import org.rowship.coordination.recovery.HistoryGuard;
import org.rowship.operations.verify.VerifyService;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.routing.Rpc;
import org.rowship.replication.progress.Replication;

/** Creates the history checks and starts the comparison of offices. */
final class EntropyWiring {

  private EntropyWiring() {}

  static HistoryGuard createHistoryGuard(OfficeContext office, Replication replication)
      throws SQLException {
    return new HistoryGuard(
        office.origin,
        office.log,
        office.database.connect(office.tasks),
        replication::captureCommitted);
  }

  static void start(OfficeContext office, Engine engine, Rpc rpc, AdminServer admin)
      throws SQLException {
    new VerifyService(office.database, engine, engine.getApplier(), rpc, admin, office.tasks)
        .start();
  }
}
