package org.rowship.app.agent;

import com.google.common.base.Ticker;
import java.sql.SQLException;
import java.time.Duration;
import org.rowship.coordination.migration.PendingMigrations;
import org.rowship.replication.apply.Applier;
import org.rowship.replication.snapshot.BacklogGate;
import org.rowship.replication.snapshot.BulkTransactionGate;
import org.rowship.replication.snapshot.ChangeObservers;
import org.rowship.replication.snapshot.ExchangeMaintenance;
import org.rowship.replication.snapshot.KeyCounter;
import org.rowship.replication.snapshot.OutgoingSnapshots;
import org.rowship.replication.snapshot.PostgresSnapshotSource;
import org.rowship.replication.snapshot.PostgresSnapshotTarget;
import org.rowship.replication.snapshot.SnapshotContext;
import org.rowship.replication.snapshot.SnapshotReceiver;
import org.rowship.replication.snapshot.SnapshotSender;
import org.rowship.replication.snapshot.TransferContext;

/** Creates and starts both ends of snapshot transfers. */
final class SnapshotWiring {
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CONDITION_INTERVAL = Duration.ofSeconds(10);

  final SnapshotSender sender;
  final SnapshotReceiver receiver;
  final ExchangeMaintenance maintenance;
  private final OfficeContext office;
  private final PostgresSnapshotTarget target;

  SnapshotWiring(OfficeContext office, Applier applier) throws SQLException {
    this.office = office;
    SnapshotContext context =
        new SnapshotContext(
            office.origin,
            office.database,
            office.pool,
            office.tasks,
            office.catalogs,
            office.log,
            office.applied,
            office.marks,
            office.routes,
            applier,
            connection -> PendingMigrations.admitMerge(connection)::downgradeChanges);
    maintenance = new ExchangeMaintenance(context);
    applier.addGate(new BacklogGate(context, maintenance));
    applier.addGate(new BulkTransactionGate(context, maintenance));
    TransferContext transfers =
        new TransferContext(
            office.officeId,
            office.log,
            office.applied,
            office.marks,
            office.routes,
            office.tasks,
            Ticker.systemTicker());
    target =
        new PostgresSnapshotTarget(
            context, new ChangeObservers(context, office.claimConnection), maintenance);
    sender = new SnapshotSender(transfers, new PostgresSnapshotSource(context, office.writer));
    receiver = new SnapshotReceiver(transfers, sender, target);
    target.checkExchangeConditions(office.claimConnection);
  }

  void start() {
    office.scheduler.schedule(
        "exchange-conditions", CONDITION_INTERVAL, target::checkExchangeConditions);
    office.scheduler.schedule(
        "export-expiry",
        CONDITION_INTERVAL,
        connection -> new OutgoingSnapshots(connection).deleteExpiredExports());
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
          sender.deleteFinishedSnapshots(new OutgoingSnapshots(connection));
          target.sampleActivity(connection);
          target.removeFirstCopyGuard(connection);
          maintenance.dropShadows(connection);
        });
  }
}
