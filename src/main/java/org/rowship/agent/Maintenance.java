package org.rowship.agent;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.rowship.adoption.AdoptionPublisher;
import org.rowship.adoption.DemotedChanges;
import org.rowship.capture.CaptureMaintenance;
import org.rowship.capture.GapCloser;
import org.rowship.capture.Sealer;
import org.rowship.conflict.ConflictRetention;
import org.rowship.database.Database;
import org.rowship.log.LogRetention;
import org.rowship.ship.Confirmations;
import org.rowship.ship.LocalOffice;
import org.rowship.ship.Peers;
import org.rowship.task.TaskGroup;
import org.rowship.transfer.KeyCounter;

/** The engine's periodic tasks. */
record Maintenance(
    int officeId,
    Database database,
    TaskGroup tasks,
    TopologyCache topology,
    LocalOffice local,
    Sealer sealer,
    Peers peers) {
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(200);
  private static final Duration RETENTION_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CAPTURE_MAINTENANCE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration ADOPTION_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CONFLICT_RETENTION_INTERVAL = Duration.ofMinutes(10);

  void startTasks(Connection claimConnection) throws SQLException {
    startRefresh(claimConnection);
    startLogRetention();
    startCaptureMaintenance();
    startAdoption();
    startConflictRetention();
  }

  /** The claim's connection is used all the time, so that losing the claim fails the engine. */
  private void startRefresh(Connection claimConnection) throws SQLException {
    GapCloser gapCloser =
        new GapCloser(officeId, local.origin(), local.log(), local.writer(), sealer);
    Confirmations confirmations = new Confirmations(officeId);
    KeyCounter keyCounter = new KeyCounter(local.origin());
    tasks.startPeriodic(
        "refresh",
        REFRESH_INTERVAL,
        () -> {
          local.flusher().run(claimConnection);
          topology.refresh(claimConnection);
          local.catalogs().refresh(claimConnection);
          gapCloser.run(claimConnection);
          peers.refreshResumption(claimConnection);
          keyCounter.raiseIfNeeded(claimConnection, local.catalogs().get(), local.applied().get());
          confirmations.update(
              claimConnection, topology.get(), peers.getParentKnowledge(), local.applied().get());
        });
  }

  private void startLogRetention() throws SQLException {
    Connection connection = database.connect(tasks);
    connection.setAutoCommit(false);
    LogRetention retention = new LogRetention(officeId, local.log(), local.marks());
    tasks.startPeriodic(
        "retention",
        RETENTION_INTERVAL,
        () -> {
          List<Integer> neighborIds = topology.get().getNeighborIds(officeId);
          peers.refreshBacklogAges(connection);
          local.stateSender().deleteFinishedStates(connection, local.marks(), neighborIds);
          retention.run(connection, neighborIds);
        });
  }

  private void startCaptureMaintenance() throws SQLException {
    Connection connection = database.connect(tasks);
    CaptureMaintenance captureMaintenance = new CaptureMaintenance(local.log(), sealer);
    tasks.startPeriodic(
        "capture-maintenance",
        CAPTURE_MAINTENANCE_INTERVAL,
        () -> {
          captureMaintenance.run(connection);
          local.stateReceiver().restoreFillfactors(connection);
        });
  }

  private void startAdoption() throws SQLException {
    AdoptionPublisher adoption =
        new AdoptionPublisher(
            database.connect(tasks), new DemotedChanges(officeId, local.writer()));
    tasks.startPeriodic(
        "adoption",
        ADOPTION_INTERVAL,
        () -> adoption.publishApprovedRows(local.catalogs().get(), topology.get().getHead().id()));
  }

  private void startConflictRetention() throws SQLException {
    Connection connection = database.connect(tasks);
    tasks.startPeriodic(
        "conflict-retention",
        CONFLICT_RETENTION_INTERVAL,
        () -> ConflictRetention.deleteResolvedConflicts(connection));
  }
}
