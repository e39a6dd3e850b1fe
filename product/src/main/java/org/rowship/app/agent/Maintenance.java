package org.rowship.app.agent;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.rowship.coordination.adoption.AdoptionPublisher;
import org.rowship.coordination.adoption.DemotedChanges;
import org.rowship.operations.conflict.ConflictRetention;
import org.rowship.platform.database.Database;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.capture.CaptureMaintenance;
import org.rowship.replication.capture.GapCloser;
import org.rowship.replication.capture.SegmentWriter;
import org.rowship.replication.ship.Confirmations;
import org.rowship.replication.ship.LocalOffice;
import org.rowship.replication.ship.Peers;
import org.rowship.replication.snapshot.KeyCounter;
import org.rowship.storage.log.LogRetention;

/** The engine's periodic tasks. */
record Maintenance(
    int officeId,
    Database database,
    TaskGroup tasks,
    TopologyCache topology,
    LocalOffice local,
    SegmentWriter segmentWriter,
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
        new GapCloser(officeId, local.origin(), local.log(), local.writer(), segmentWriter);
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
              claimConnection,
              topology.get(),
              peers.getParentVersionVector(),
              local.applied().get());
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
          local.snapshotSender().deleteFinishedSnapshots(connection, local.marks(), neighborIds);
          retention.run(connection, neighborIds);
        });
  }

  private void startCaptureMaintenance() throws SQLException {
    Connection connection = database.connect(tasks);
    CaptureMaintenance captureMaintenance = new CaptureMaintenance(local.log(), segmentWriter);
    tasks.startPeriodic(
        "capture-maintenance",
        CAPTURE_MAINTENANCE_INTERVAL,
        () -> {
          captureMaintenance.run(connection);
          local.snapshotReceiver().restoreFillfactors(connection);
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
