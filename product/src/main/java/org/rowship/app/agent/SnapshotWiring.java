package org.rowship.app.agent;

import java.sql.SQLException;
import java.time.Duration;
import org.rowship.coordination.migration.PendingMigrations;
import org.rowship.replication.apply.Applier;
import org.rowship.replication.snapshot.BulkTransactionGate;
import org.rowship.replication.snapshot.ChangeObservers;
import org.rowship.replication.snapshot.ExchangeMaintenance;
import org.rowship.replication.snapshot.KeyCounter;
import org.rowship.replication.snapshot.SnapshotContext;
import org.rowship.replication.snapshot.SnapshotReceiver;
import org.rowship.replication.snapshot.SnapshotSender;

/** Creates and starts both ends of snapshot transfers. */
final class SnapshotWiring {
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CONDITION_INTERVAL = Duration.ofSeconds(10);

  final SnapshotSender sender;
  final SnapshotReceiver receiver;
  private final OfficeContext office;
  private final ExchangeMaintenance maintenance;

  SnapshotWiring(OfficeContext office, Applier applier) throws SQLException {
    this.office = office;
    SnapshotContext context =
        new SnapshotContext(
            office.origin,
            office.database,
            office.pool,
            office.tasks,
            office.log,
            office.applied,
            office.marks,
            office.topology,
            applier,
            connection -> PendingMigrations.admitMerge(connection)::downgradeChanges);
    maintenance = new ExchangeMaintenance(context);
    applier.addGate(new BulkTransactionGate(context, maintenance));
    sender = new SnapshotSender(context, office.writer);
    receiver =
        new SnapshotReceiver(
            context,
            sender,
            new ChangeObservers(context, office.catalogs, office.claimConnection),
            maintenance,
            office::getParentId);
    receiver.checkExchangeConditions(office.claimConnection);
  }

  void start() {
    office.scheduler.schedule(
        "exchange-conditions", CONDITION_INTERVAL, receiver::checkExchangeConditions);
    KeyCounter keyCounter = new KeyCounter(office.origin);
    office.scheduler.schedule(
        "key-counter",
        OfficeContext.REFRESH_INTERVAL,
        connection ->
            keyCounter.raiseIfNeeded(connection, office.catalogs.get(), office.applied.get()));
    office.scheduler.schedule(
        "snapshot-maintenance",
        MAINTENANCE_INTERVAL,
        connection -> {
          sender.deleteFinishedSnapshots(connection);
          receiver.sampleActivity(connection);
          receiver.removeFirstCopyGuard(connection);
          maintenance.dropShadows(connection);
        });
  }
}
