package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.rowship.core.change.RowKey;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TokenSql;

/** The periodic token work that no request starts. */
final class TokenMaintenance {
  static final Duration INTERVAL = Duration.ofMillis(500);

  private static final int REPORTED_CALL_COUNT = 3;

  /** A scan is also repeated after this many runs, in case its restoration failed. */
  private static final int RESCAN_RUN_COUNT = 120;

  private final TokenContext context;
  private final Suspension suspension;
  private final RevocationCheck revocations;
  private final RetiredHolders retiredHolders;
  private final Runnable requestStep;
  private final EditRestorer restorer;
  private long conflictCount;
  private long runCount;
  private volatile Set<RowKey> tableTokens = Set.of();
  private volatile List<TokenCall> waitingCalls = List.of();

  TokenMaintenance(TokenContext context, Suspension suspension, Runnable requestStep) {
    this.context = context;
    this.suspension = suspension;
    this.requestStep = requestStep;
    restorer = new EditRestorer(context);
    revocations = new RevocationCheck(context, suspension);
    retiredHolders = new RetiredHolders(context, restorer);
  }

  Set<Integer> findRevocableIds() {
    return revocations.findRevocableIds();
  }

  /** Returns the table tokens that this office had at the last run. */
  Set<RowKey> getTableTokens() {
    return tableTokens;
  }

  List<TokenCall> getWaitingCalls() {
    return waitingCalls;
  }

  EditRestorer getRestorer() {
    return restorer;
  }

  /**
   * A protected table rarely has conflicts, so a change of their number or a finished job starts a
   * scan.
   */
  private void checkConflicts(Connection connection) throws SQLException {
    long count =
        Sql.queryLong(
            connection,
            "SELECT count(*) FROM rowship.conflict_entry WHERE is_head AND is_reported AND token_holder <> 0"
                + " AND table_id = ANY (ARRAY(SELECT table_id FROM rowship.replicated_table WHERE token))");
    if (restorer.takeFinishedState()
        || count != conflictCount
        || (count > 0 && ++runCount % RESCAN_RUN_COUNT == 0)) {
      conflictCount = count;
      restorer.restoreAllEdits(connection);
    }
  }

  void runOnce(Connection connection) throws SQLException {
    if (context.isRetired().getAsBoolean()) {
      suspension.storeRetirement(context.createResumptionStore(connection));
    }
    if (!TokenService.hasProtectedTables(context.getCatalog())
        || !context.replication().hasRows()) {
      waitingCalls = List.of();
      return;
    }
    waitingCalls =
        TokenCall.readWaiting(connection, REPORTED_CALL_COUNT).stream()
            .filter(call -> call.seconds() > 0)
            .toList();
    if (!suspension.isSuspended()) {
      checkConflicts(connection);
    }
    int officeId = context.replication().getOfficeId();
    if (officeId != context.getManagerId()) {
      // A table token can also arrive after its call has ended.
      SchemaVersion schemaVersion =
          context.getCatalog().getTable(TokenSql.TABLE_TOKEN_ID).schemaVersion();
      tableTokens =
          Set.copyOf(
              new TokenTable(connection, schemaVersion)
                  .findKeysHeldBy(new int[] {officeId}, Integer.MAX_VALUE));
      if (!tableTokens.isEmpty()) {
        requestStep.run();
      }
    } else {
      retiredHolders.returnTokens(connection, findRevocableIds());
    }
  }
}
