package org.rowship.app.agent;

import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.rowship.replication.ship.Confirmations;
import org.rowship.replication.ship.Peers;
import org.rowship.replication.snapshot.SnapshotSender;
import org.rowship.storage.log.LogRetention;

/** Starts the periodic jobs of the log and of shipping. */
final class LogWiring {
  private static final Duration RETENTION_INTERVAL = Duration.ofSeconds(1);

  private LogWiring() {}

  static void start(OfficeContext office, SnapshotSender snapshotSender, Peers peers) {
    Confirmations confirmations = new Confirmations(office.officeId);
    Connection claimConnection = office.claimConnection;
    // The claim's connection is used all the time, so that losing the claim fails the session.
    office.tasks.startPeriodic(
        "refresh",
        OfficeContext.REFRESH_INTERVAL,
        () -> {
          office.flusher.run(claimConnection);
          office.topology.refresh(claimConnection);
          office.catalogs.refresh(claimConnection);
          peers.refreshResumption(claimConnection);
          confirmations.update(
              claimConnection,
              office.topology.get(),
              peers.getParentVersionVector(),
              office.applied.get());
        });
    LogRetention retention = new LogRetention(office.officeId, office.log, office.marks);
    office.scheduler.schedule(
        "retention",
        RETENTION_INTERVAL,
        connection -> {
          connection.setAutoCommit(false);
          List<Integer> neighborIds = office.topology.get().getNeighborIds(office.officeId);
          peers.refreshBacklogAges(connection);
          snapshotSender.deleteFinishedSnapshots(connection, office.marks, neighborIds);
          retention.run(connection, neighborIds);
        });
  }
}
