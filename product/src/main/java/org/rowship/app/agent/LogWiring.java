package org.rowship.app.agent;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.coordination.membership.RetirementRepair;
import org.rowship.coordination.recovery.PostgresHistoryStore;
import org.rowship.coordination.recovery.SampleArchive;
import org.rowship.core.route.Route;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ActiveSettings;
import org.rowship.platform.database.Sql;
import org.rowship.replication.progress.HeadProgress;
import org.rowship.replication.ship.Confirmations;
import org.rowship.replication.ship.Peers;
import org.rowship.storage.catalog.IndexFunctions;
import org.rowship.storage.log.LogFlusher;
import org.rowship.storage.log.LogRetention;
import org.rowship.storage.log.PostgresLogAppender;
import org.rowship.storage.log.PostgresSegmentStore;

/** Starts the periodic jobs of the log and of shipping. */
final class LogWiring {
  private static final Duration RETENTION_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETIREMENT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SETTINGS_INTERVAL = Duration.ofSeconds(10);

  /** For the connections that run only short statements. */
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

  private LogWiring() {}

  static void startWriter(OfficeContext office) throws SQLException {
    Connection connection = office.database.connect(office.tasks);
    connection.setNetworkTimeout(Runnable::run, (int) READ_TIMEOUT.toMillis());
    office.claimConnection.setNetworkTimeout(Runnable::run, (int) READ_TIMEOUT.toMillis());
    PostgresSegmentStore.forceIndexScans(office.claimConnection);
    office.tasks.start(
        "log-writer",
        () -> office.writer.run(office.health.watchAppender(new PostgresLogAppender(connection))));
    office.tasks.startPeriodic(
        "log-flusher",
        OfficeContext.REFRESH_INTERVAL,
        () ->
            office.flusher.run(
                () ->
                    office.pool.run(
                        pooled -> office.health.runWrite(() -> LogFlusher.flushWal(pooled)))));
    office.tasks.startPeriodic(
        "claim-check",
        OfficeContext.REFRESH_INTERVAL,
        () -> office.health.runQuery(office.claimConnection));
  }

  static void start(OfficeContext office, Peers peers, HeadProgress headProgress) {
    Confirmations confirmations = new Confirmations(office.officeId);
    office.scheduler.schedule(
        "refresh",
        OfficeContext.REFRESH_INTERVAL,
        connection -> {
          office.topology.expireLostRows(peers::getFirstVersionVector, office.applied.get());
          office.membership.refresh(connection);
          office.catalogs.refresh(connection);
          peers.refreshResumption(connection);
          Route route = office.routes.get();
          confirmations.storeConfirmed(
              connection,
              route,
              peers.getAppliedVersionVector(route.getUplinkId()),
              office.log.getLogged(),
              office.applied.get());
        });
    office.scheduler.schedule(
        "application-settings",
        SETTINGS_INTERVAL,
        connection -> {
          ActiveSettings.recordSettings(office.database, connection);
          office.catalogs.refreshApplicationSettings(connection);
        });
    office.tasks.startPeriodic(
        "retirement-repair",
        RETIREMENT_INTERVAL,
        () -> RetirementRepair.repairRows(office.pool, office.topology.get(), office.officeId));
    if (office.withheldSegments.isPending()) {
      office.tasks.startPeriodic(
          "withheld-segments",
          OfficeContext.REFRESH_INTERVAL,
          () -> {
            if (office.withheldSegments.isPending() && peers.getUnmergedNeighborIds().isEmpty()) {
              try (Connection connection = office.database.connect()) {
                office.withheldSegments.restoreSegments(connection);
              }
            }
          });
    }
    IndexFunctions indexFunctions = new IndexFunctions(office.catalogs);
    office.tasks.startPeriodic(
        "index-functions",
        Duration.ofSeconds(1),
        office.tasks.isolateFailures(() -> indexFunctions.checkTables(office.pool)));
    LogRetention retention =
        new LogRetention(
            office.officeId,
            office.log,
            office.marks,
            PostgresHistoryStore.createRetentionListener(
                new SampleArchive(office.officeId, office.log),
                id -> office.routes.get().getAllNeighborIds().contains(id)));
    office.scheduler.schedule(
        "retention",
        RETENTION_INTERVAL,
        connection -> {
          connection.setAutoCommit(false);
          List<Integer> neighborIds = office.routes.get().getAllNeighborIds();
          peers.refreshBacklogAges(connection);
          Topology topology = office.topology.get();
          Map<Integer, VersionVector> idleFlushed = getIdleVersionVectors(office, neighborIds);
          if (office.subscription.isPartial() && !neighborIds.contains(topology.getHead().id())) {
            idleFlushed.putIfAbsent(topology.getHead().id(), headProgress.getVersionVector());
          }
          if (Sql.queryBoolean(connection, "SELECT rowship.is_retired()")) {
            // Other offices store its late edits under derived IDs, and would never state these.
            idleFlushed.clear();
          }
          retention.run(connection, neighborIds, topology::isPartial, idleFlushed);
        });
  }

  /**
   * Omits an office that has not connected since the agent started. A firewall may block that
   * connection for good, which must not keep the log at its maximum size.
   */
  private static Map<Integer, VersionVector> getIdleVersionVectors(
      OfficeContext office, List<Integer> neighborIds) {
    Map<Integer, VersionVector> flushedByPeerId = new HashMap<>();
    for (int peerId : office.topology.get().getCandidateNeighborIds(office.officeId)) {
      VersionVector flushed = office.routes.getFlushedVersionVector(peerId);
      if (flushed != null && !neighborIds.contains(peerId)) {
        flushedByPeerId.put(peerId, flushed);
      }
    }
    return flushedByPeerId;
  }
}
