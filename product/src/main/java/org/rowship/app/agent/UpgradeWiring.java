package org.rowship.app.agent;

import org.rowship.coordination.migration.MigrationRecovery;
import org.rowship.coordination.migration.MigrationService;
import org.rowship.coordination.migration.PublicationCheck;
import org.rowship.coordination.token.TokenService;
import org.rowship.platform.routing.Rpc;

/** Starts the services for schema migrations. */
final class UpgradeWiring {

  private UpgradeWiring() {}

  static void start(
      OfficeContext office,
      Engine engine,
      Rpc rpc,
      TokenService tokens,
      MigrationService.LossProbe lossProbe) {
    new MigrationService(
            office.database,
            office.pool,
            engine,
            engine.snapshots.maintenance::isMergeFinishing,
            lossProbe,
            new PublicationCheck(
                engine,
                engine::getStatedVersionVector,
                tokens::getOwnChangeReport,
                office.log,
                office.marks),
            office.tasks)
        .start(rpc, office.scheduler, new MigrationRecovery(engine, office.log, office.marks));
  }
}
