package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.rowship.core.shipping.Message;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.replication.exchange.ApplyPause;
import org.rowship.replication.exchange.ExchangeConditions;

/** Merges snapshots into the replicated tables, and knows what a merge would cost their users. */
public final class PostgresSnapshotTarget implements SnapshotTarget {
  private static final double MAX_WRITER_IDLE_SECONDS = 30;

  private final SnapshotContext context;
  private final ChangeObservers observers;
  private final ExchangeMaintenance maintenance;
  private final LocalActivity activity = new LocalActivity();
  private final GuardRemoval guardRemoval = new GuardRemoval();
  private volatile boolean canExchange = true;

  public PostgresSnapshotTarget(
      SnapshotContext context, ChangeObservers observers, ExchangeMaintenance maintenance) {
    this.context = context;
    this.observers = observers;
    this.maintenance = maintenance;
  }

  @Override
  public Message.SnapshotPreference getPreference(int peerId) {
    return new Message.SnapshotPreference(
        observers.observesChangesFrom(peerId),
        canExchange,
        !canExchange && activity.getIdleSeconds() < MAX_WRITER_IDLE_SECONDS);
  }

  @Override
  public void recordPreference(int peerId, Message.SnapshotPreference preference)
      throws SQLException {
    observers.recordNeighbor(peerId, preference.observesEachChange());
  }

  @Override
  public boolean hasObserver() {
    return observers.hasObserver();
  }

  @Override
  public boolean leadsToObserverByFallback(int peerId) {
    return observers.leadsToObserverByFallback(peerId);
  }

  @Override
  public RunningMerge startMerge(int peerId, IncomingSnapshot snapshot, Runnable endAction) {
    SnapshotMerger merger = new SnapshotMerger(context, peerId, snapshot, activity);
    context
        .tasks()
        .start(
            "snapshot-merge",
            () ->
                maintenance.runMerge(
                    ChronoUnit.FOREVER.getDuration(),
                    merger::isFinishing,
                    applyPause -> runMerge(merger, applyPause, endAction)));
    return merger;
  }

  /** Takes an auto-commit connection, and keeps the last result while a table is locked. */
  public void checkExchangeConditions(Connection connection) throws SQLException {
    Sql.execute(connection, "BEGIN; SET LOCAL lock_timeout = 200");
    try {
      canExchange = ExchangeConditions.isExchangePossible(connection);
    } catch (SQLException e) {
      // A timeout that fires as the lock is granted can be reported as a cancellation.
      if (!SqlStates.isLockFailure(e) && !SqlStates.isCancellation(e)) {
        throw e;
      }
    }
    Sql.execute(connection, "ROLLBACK");
  }

  public void sampleActivity(Connection connection) throws SQLException {
    activity.sampleCounter(connection);
  }

  public void removeFirstCopyGuard(Connection connection) throws SQLException {
    guardRemoval.tryRemovePolicies(connection);
  }

  private List<String> runMerge(SnapshotMerger started, ApplyPause applyPause, Runnable endAction)
      throws SQLException, InterruptedException {
    if (started.mergeSnapshot(applyPause) && !context.applied().hasRows()) {
      for (int attempt = 0;
          attempt < 50 && !context.pool().call(guardRemoval::tryRemovePolicies);
          attempt++) {
        Thread.sleep(20);
      }
      context.applied().setHasRows();
    }
    endAction.run();
    return started.getExchangedTables();
  }
}
