package org.rowship.coordination.token;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.rowship.core.token.OwnChangeReport;
import org.rowship.core.token.RecoveryReport;
import org.rowship.core.token.TokenNode;
import org.rowship.core.token.WaitQueue;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.task.Signal;
import org.rowship.storage.catalog.Catalog;

/** Starts an office's token tasks. They open their connection once a table is protected. */
public final class TokenService {
  private static final Duration START_POLL_INTERVAL = Duration.ofMillis(100);

  private final TokenContext context;
  private final TokenNode node;
  private final Suspension suspension;
  private final TokenMaintenance maintenance;
  private final Signal signal = new Signal();

  public TokenService(TokenContext context, AdminServer admin) throws SQLException {
    this.context = context;
    node = new TokenNode(context.replication().getOrigin(), context.getManagerId());
    suspension = context.pool().call(context::startSuspension);
    maintenance = new TokenMaintenance(context, suspension, signal::notifyWaiter);
    context.tasks().start("tokens", this::run);
    context
        .tasks()
        .startPeriodic(
            "token-maintenance",
            TokenMaintenance.INTERVAL,
            () -> context.pool().run(maintenance::runOnce));
    new FenceService(context, suspension).registerEndpoint();
    context
        .tasks()
        .startPeriodic(
            "early-resumption",
            EarlyResumption.INTERVAL,
            new EarlyResumption(context, suspension)::runOnce);
    new QueueService(context, this::getQueues).registerEndpoints(admin);
    new HolderRecall(context).registerEndpoints(admin);
  }

  /** Returns the offices that the tokens here wait for, or none if no table is protected. */
  public List<Integer> getSuspendingIds() {
    return hasProtectedTables(context.getCatalog()) ? suspension.getPendingIds() : List.of();
  }

  public RecoveryReport createRecoveryReport() {
    return suspension.createReport();
  }

  public boolean isRetired() {
    return context.isRetired().getAsBoolean();
  }

  /** The result is updated while the tokens are suspended, also if no table is protected. */
  public OwnChangeReport getOwnChangeReport() {
    return suspension.getOwnChangeReport();
  }

  /** Returns the oldest calls that have waited for at least a second. */
  public List<TokenCall> getWaitingCalls() {
    return maintenance.getWaitingCalls();
  }

  /** Returns whether this office is restoring edits that a stale token transfer has outranked. */
  public boolean isRestoringEdits() throws SQLException {
    if (hasProtectedTables(context.getCatalog())) {
      context.pool().run(maintenance.getRestorer()::restoreAllEdits);
    }
    return maintenance.getRestorer().takePendingState();
  }

  public static boolean hasProtectedTables(Catalog catalog) {
    return catalog.getTables().stream().anyMatch(table -> table.token() && !table.isInternal());
  }

  private List<WaitQueue> getQueues() {
    synchronized (node) {
      return node.getQueues();
    }
  }

  private void run() throws SQLException, InterruptedException {
    while (!hasProtectedTables(context.getCatalog()) || !context.replication().hasRows()) {
      context
          .pool()
          .run(
              connection ->
                  suspension.updateState(context.createResumptionStore(connection), List.of()));
      Thread.sleep(START_POLL_INTERVAL.toMillis());
    }
    context
        .tasks()
        .startPeriodic(
            "token-bases", DestroyedBases.INTERVAL, new DestroyedBases(context)::checkAwaitedBases);
    new TokenWorker(context, node, suspension, maintenance).run(signal);
  }
}
