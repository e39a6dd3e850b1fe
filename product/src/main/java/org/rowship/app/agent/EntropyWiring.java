package org.rowship.app.agent;

import org.rowship.coordination.recovery.HistoryGuard;
import org.rowship.operations.antientropy.AntiEntropy;
import org.rowship.operations.comparison.ComparisonService;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.routing.Rpc;
import org.rowship.replication.progress.Replication;

/** Creates the history checks and starts the comparison of offices. */
final class EntropyWiring {

  private EntropyWiring() {}

  static HistoryGuard createHistoryGuard(OfficeContext office, Replication replication) {
    return new HistoryGuard(office.origin, office.log, office.pool, replication::captureCommitted);
  }

  static AntiEntropy startAntiEntropy(OfficeContext office, Replication replication, Rpc rpc) {
    AntiEntropy antiEntropy = new AntiEntropy(replication, office.catalogs::get, office.pool, rpc);
    office.tasks.start("anti-entropy", office.tasks.isolateFailures(antiEntropy::run));
    return antiEntropy;
  }

  static void start(OfficeContext office, Engine engine, Rpc rpc, AdminServer admin) {
    new ComparisonService(
            office.database,
            engine,
            office.catalogs::get,
            engine.getApplier(),
            rpc,
            admin,
            office.tasks)
        .start();
  }
}
