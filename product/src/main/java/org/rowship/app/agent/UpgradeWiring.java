package org.rowship.app.agent;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.rowship.coordination.migration.FirstRunProof;
import org.rowship.coordination.migration.MigrationRecovery;
import org.rowship.coordination.migration.MigrationService;
import org.rowship.coordination.migration.RemovedRowExchange;
import org.rowship.coordination.migration.TableDrain;
import org.rowship.coordination.token.TokenService;
import org.rowship.operations.convergence.Convergence;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.routing.Rpc;

/** Starts the services for schema migrations. */
final class UpgradeWiring {
  private static final Duration DRAIN_TIMEOUT = Duration.ofDays(1);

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
            new FirstRunProof(engine, tokens::getOwnChangeReport),
            new RemovedRowExchange(engine, rpc, office.pool),
            office.tasks)
        .start(rpc, office.scheduler, new MigrationRecovery(engine, office.log, office.marks));
    if (engine.isHeadOffice()) {
      AdminClient client = new AdminClient(office.directory);
      TableDrain drain =
          new TableDrain(
              office.directory,
              (version, tableNames, onDelay) -> {
                Consumer<Convergence.Result> report =
                    delayed -> onDelay.accept(formatOffices(delayed));
                Convergence.Result result =
                    Convergence.tryAwaitDrain(client, version, tableNames, DRAIN_TIMEOUT, report);
                if (!result.converged()) {
                  report.accept(result);
                }
                return result.converged();
              });
      office.tasks.startPeriodic(
          "table-drain", TableDrain.INTERVAL, () -> drain.removeDrainedTables(office.pool));
    }
  }

  private static String formatOffices(Convergence.Result result) {
    return result.behind().isEmpty()
        ? "the offices to converge"
        : result.behind().stream().map(Convergence.Delay::office).collect(Collectors.joining(", "));
  }
}
