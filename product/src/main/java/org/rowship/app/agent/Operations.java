package org.rowship.app.agent;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.rowship.app.console.ConflictEndpoints;
import org.rowship.app.console.ConsoleSite;
import org.rowship.app.console.OverviewEndpoint;
import org.rowship.app.console.ScopeEndpoint;
import org.rowship.app.console.TokenEndpoints;
import org.rowship.app.extension.Extension;
import org.rowship.coordination.adoption.PendingPublications;
import org.rowship.coordination.adoption.RowStaging;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.coordination.migration.RemovedRows;
import org.rowship.coordination.token.TokenService;
import org.rowship.coordination.upgrade.ReleaseExchange;
import org.rowship.operations.antientropy.AntiEntropy;
import org.rowship.operations.convergence.LossDetector;
import org.rowship.operations.convergence.PartitionedForeignKeys;
import org.rowship.operations.convergence.ProbeService;
import org.rowship.operations.merge.Merger;
import org.rowship.operations.status.DatabaseProbes;
import org.rowship.operations.status.MonitoringEndpoints;
import org.rowship.operations.status.StatusService;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.OfficeSettings;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.progress.Replication;

/** What an agent serves to administrators: status, wait, monitoring and the console. */
final class Operations implements AutoCloseable {
  private static final String CONNECTING = "the agent is connecting to its database";

  private final AdminServer admin;
  private final MonitoringEndpoints monitoring;
  private final boolean hasLinkControls;

  Operations(OfficeDirectory directory) throws IOException {
    OfficeSettings settings = directory.getSettings();
    admin = new AdminServer(settings.adminListen(), directory.getPath());
    admin.setUnavailableCause(CONNECTING);
    monitoring = new MonitoringEndpoints(admin, settings.name());
    ConsoleSite.register(admin);
    ConflictEndpoints.register(admin, directory.getDatabase());
    TokenEndpoints.register(admin, directory.getDatabase());
    ScopeEndpoint.register(admin, directory.getDatabase());
    hasLinkControls = settings.clusterDirectory() != null;
    Extension.loadExtensions().forEach(extension -> extension.registerEndpoints(admin, settings));
  }

  AdminServer getAdmin() {
    return admin;
  }

  /** Reports why there is no session, until the next one is attached. */
  void recordFailure(Throwable failure) {
    boolean isDatabaseDown = SqlStates.isServerUnavailable(failure);
    monitoring.setDatabaseDown(isDatabaseDown);
    admin.setUnavailableCause(
        (isDatabaseDown ? "the database is down, so " : "")
            + "the agent has no database session: "
            + failure.getMessage());
  }

  /** Starts the services that end with {@code session}. */
  void attachSession(Session session) {
    OfficeContext office = session.getContext();
    TokenService tokens = session.getTokens();
    Rpc rpc = session.getRpc();
    TaskGroup tasks = office.tasks;
    Replication replication = session.getReplication();
    ReleaseExchange releases = new ReleaseExchange(replication, rpc);
    ConnectionPool pool = office.pool;
    tasks.startPeriodic(
        "releases", ReleaseExchange.INTERVAL, () -> pool.run(releases::synchronizeReleases));
    AntiEntropy antiEntropy =
        EntropyWiring.startAntiEntropy(office, replication, session.getHistoryGuard(), rpc);
    ServerCheck serverCheck = new ServerCheck(office);
    tasks.start("server-check", serverCheck::run);
    StatusService status =
        new StatusService(
            replication,
            rpc,
            tokens::getSuspendingIds,
            tokens::getWaitingCalls,
            releases::getReleases,
            antiEntropy::getStatus,
            office.topology::getUnknownDialerIds,
            () ->
                ImmutableList.copyOf(
                    Iterables.concat(
                        serverCheck.getFaults(),
                        office.membership.getWaitObstacles(),
                        session.describeRowRecovery(),
                        session.describePromotion())),
            tokens::isRetired);
    Merger merger = ConflictWiring.startMerger(office, replication);
    status.start(pool, office.directory.getTlsDirectory(), merger::getFailures, tasks);
    tasks.register(admin.register(StatusService.GET, status::getStatus));
    tasks.register(OverviewEndpoint.register(admin, status, hasLinkControls));
    tasks.register(monitoring.attachSession(status, replication));

    LossDetector lossDetector = new LossDetector(replication, merger, session.getBaseGate());
    ProbeService probes =
        new ProbeService(
            replication,
            rpc,
            lossDetector::requestCheck,
            merger::requestDrain,
            () ->
                antiEntropy.expediteUrgentWork()
                    || tokens.isRestoringEdits()
                    || office.withheldSegments.isPending()
                    || pool.call(PendingPublications::hasPendingRows),
            tableNames ->
                pool.call(
                    connection ->
                        tableNames == null
                            ? DatabaseProbes.hasUnadoptedRows(connection)
                            : RowStaging.hasRows(connection, tableNames)),
            () -> pool.call(RemovedRows::describeStaleTables),
            () -> pool.call(PartitionedForeignKeys::readKeys),
            () ->
                pool.call(
                    connection ->
                        OfficeTable.readActiveOffices(connection, replication.getTopology())),
            () ->
                CompletableFuture.allOf(
                    serverCheck.requestCheck(), office.membership.getConfirmation()),
            office.topology::getUnknownDialerIds,
            tasks);
    tasks.start("loss-detector", tasks.isolateFailures(() -> lossDetector.run(pool, probes)));
    session.startLateEdits(changes -> LossDetector.findLostChanges(probes, changes));
    session.startMigrations(() -> LossDetector.findSurvivingChanges(probes));
    tasks.register(probes.registerEndpoint(admin, releases::getReleases, tokens::isRetired));
    admin.setUnavailableCause(null);
    tasks.<AutoCloseable>register(() -> admin.setUnavailableCause(CONNECTING));
  }

  @Override
  public void close() {
    admin.close();
  }
}
