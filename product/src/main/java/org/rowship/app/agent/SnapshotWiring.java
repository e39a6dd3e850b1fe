package org.rowship.app.agent;

import java.time.Duration;
import org.rowship.replication.apply.Applier;
import org.rowship.replication.snapshot.KeyCounter;
import org.rowship.replication.snapshot.Repacker;
import org.rowship.replication.snapshot.SnapshotReceiver;
import org.rowship.replication.snapshot.SnapshotSender;

/** Creates and starts both ends of snapshot transfers. */
final class SnapshotWiring {
  private static final Duration FILLFACTOR_INTERVAL = Duration.ofSeconds(5);

  final SnapshotSender sender;
  final SnapshotReceiver receiver;
  private final OfficeContext office;

  SnapshotWiring(OfficeContext office, Applier applier) {
    this.office = office;
    sender = new SnapshotSender(office.officeId, office.database, office.writer, office.tasks);
    receiver =
        new SnapshotReceiver(
            office.log,
            office.applied,
            applier,
            new Repacker(office.database, office.catalogs, office.tasks),
            office::getParentId,
            office.tasks);
  }

  void start() {
    KeyCounter keyCounter = new KeyCounter(office.origin);
    office.scheduler.schedule(
        "key-counter",
        OfficeContext.REFRESH_INTERVAL,
        connection ->
            keyCounter.raiseIfNeeded(connection, office.catalogs.get(), office.applied.get()));
    office.scheduler.schedule("fillfactors", FILLFACTOR_INTERVAL, receiver::restoreFillfactors);
  }
}
