package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.replication.exchange.SnapshotHorizon;
import org.rowship.replication.exchange.StandbyGuard;
import org.rowship.replication.exchange.TableExchange;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.RewrittenRows;
import org.rowship.storage.catalog.Table;

/**
 * Removes the {@link FirstCopyGuard} after an in-place first copy. If an MVCC snapshot without that
 * copy remains, here or on a standby, the planner checks replace the policies until it ends. Only a
 * policy can refuse {@code COPY table TO}, so the policies first outlast the local transactions to
 * which they apply. The roles of a standby's transactions are unknown, so beside a standby they
 * outlast all.
 */
final class GuardRemoval {
  /** Most older MVCC snapshots end within these attempts. */
  private static final int MAX_DELAYED_ATTEMPT_COUNT = 5;

  private static final String BEGIN =
      "BEGIN; SET LOCAL session_replication_role = replica; SET LOCAL synchronous_commit = off; SET LOCAL deadlock_timeout = 1; SET LOCAL lock_timeout = 200";

  /** A superset of the transactions under row security whose MVCC snapshot lacks the copy. */
  private static final String OLD_TRANSACTIONS =
      """
      SELECT virtualxid FROM pg_locks JOIN pg_stat_activity USING (pid) JOIN pg_roles r ON r.oid = usesysid
      WHERE virtualxid = virtualtransaction AND datname = current_database() AND NOT (rolsuper OR rolbypassrls OR rolname = session_user)
        AND age(backend_xmin) >= (SELECT age(xmin) FROM rowship.local_state)
      """;

  /** It only shrinks, because any long transaction also lowers the xmin of later MVCC snapshots. */
  private @Nullable Set<String> oldTransactionIds;

  private int attemptCount;
  private int failureCount;
  private boolean isRemoved;

  /** Takes an auto-commit connection, and returns whether no table has the policies any more. */
  synchronized boolean tryRemovePolicies(Connection connection) throws SQLException {
    if (isRemoved || !LocalState.hasRows(connection)) {
      return isRemoved;
    }
    List<Table> tables = FirstCopyGuard.findGuardedTables(connection);
    List<String> checkRemovals = FirstCopyGuard.readPlannerCheckRemovals(connection);
    isRemoved = tables.isEmpty() && checkRemovals.isEmpty();
    if (!tables.isEmpty() && hasOldTransactions(connection)) {
      return false;
    }
    boolean hasOldSnapshot =
        !isRemoved && !SnapshotHorizon.isAllVisible(connection, "rowship.local_state");
    if (hasOldSnapshot
        && (++attemptCount <= MAX_DELAYED_ATTEMPT_COUNT
            || (!tables.isEmpty() && StandbyGuard.mayHaveStandby(connection)))) {
      return false;
    }
    // A table that stays locked must not keep the policies of the later ones.
    Collections.rotate(tables, -failureCount);
    try {
      // One table in each transaction, so that no application is a deadlock victim.
      for (Table table : tables) {
        Sql.execute(connection, BEGIN);
        FirstCopyGuard.removePolicies(connection, List.of(table));
        if (hasOldSnapshot) {
          FirstCopyGuard.installPlannerCheck(connection, table);
        }
        Sql.execute(connection, TableExchange.KEEP_CATALOG_VERSION + "; COMMIT");
      }
      for (String ddl : hasOldSnapshot ? List.<String>of() : checkRemovals) {
        Sql.execute(connection, BEGIN + "; " + ddl);
        // A running dump would lack the definition of a dropped check, and fail to restore.
        if (RewrittenRows.isDumpRunning(connection)) {
          Sql.execute(connection, "ROLLBACK");
          break;
        }
        Sql.execute(connection, "COMMIT");
      }
      return true;
    } catch (SQLException e) {
      if (!SqlStates.isLockFailure(e)) {
        throw e;
      }
      Sql.execute(connection, "ROLLBACK");
      failureCount++;
      return false;
    }
  }

  private boolean hasOldTransactions(Connection connection) throws SQLException {
    Set<String> ids = new HashSet<>(Sql.queryStrings(connection, OLD_TRANSACTIONS));
    if (oldTransactionIds != null) {
      ids.retainAll(oldTransactionIds);
    }
    oldTransactionIds = ids;
    return !ids.isEmpty();
  }
}
