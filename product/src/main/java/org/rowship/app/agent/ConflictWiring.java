package org.rowship.app.agent;

import java.time.Duration;
import org.rowship.coordination.upgrade.Format1ReplacedRows;
import org.rowship.operations.conflict.AutomaticSetAside;
import org.rowship.operations.conflict.ConflictRetention;
import org.rowship.operations.conflict.SetAsideService;
import org.rowship.operations.merge.Merger;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.routing.Rpc;
import org.rowship.replication.progress.Replication;

/** Starts the periodic jobs for conflicts. */
final class ConflictWiring {
  private static final Duration RETENTION_INTERVAL = Duration.ofSeconds(30);
  private static final Duration PUBLICATION_INTERVAL = Duration.ofSeconds(5);

  private ConflictWiring() {}

  static void start(OfficeContext office) {
    office.scheduler.schedule(
        "conflict-retention", RETENTION_INTERVAL, ConflictRetention::deleteResolvedConflicts);
    office.scheduler.schedule(
        "format1-replaced-rows", PUBLICATION_INTERVAL, new Format1ReplacedRows()::publishRows);
  }

  static void startSetAside(OfficeContext office, Engine engine, Rpc rpc, AdminServer admin) {
    SetAsideService service =
        new SetAsideService(
            engine, rpc, office.database, engine.getApplier(), engine::createDryRuns);
    office.tasks.register(service.registerEndpoints(admin));
    office.tasks.startPeriodic(
        "set-aside",
        AutomaticSetAside.INTERVAL,
        office.tasks.isolateFailures(
            new AutomaticSetAside(service, engine, office.pool)::setDueRowsAside));
  }

  static Merger startMerger(OfficeContext office, Replication replication) {
    Merger merger =
        new Merger(replication, office.database, office.pool, office.catalogs::get, office.tasks);
    office.tasks.start("merger", merger::run);
    return merger;
  }
}
