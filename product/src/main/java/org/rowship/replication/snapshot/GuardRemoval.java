package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.replication.exchange.TableExchange;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.Table;

/**
 * Removes the {@link FirstCopyGuard} once no transaction can have an MVCC snapshot without the
 * first copy.
 */
final class GuardRemoval {
  private static final String TRANSACTIONS =
      """
      SELECT virtualxid FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE virtualxid = virtualtransaction
        AND datname = current_database() AND backend_xmin IS NOT NULL AND backend_type = 'client backend' AND application_name <> ?
      """;

  private @Nullable List<String> oldTransactions;
  private boolean isRemoved;

  /** Takes an auto-commit connection, and returns whether no table is guarded any more. */
  synchronized boolean tryRemovePolicies(Connection connection) throws SQLException {
    isRemoved = isRemoved || tryRemoval(connection);
    return isRemoved;
  }

  private boolean tryRemoval(Connection connection) throws SQLException {
    if (!Sql.queryBoolean(
        connection,
        "SELECT EXISTS (SELECT FROM rowship.guarded_table JOIN rowship.replicated_table USING (relation))")) {
      return true;
    } else if (!LocalState.hasRows(connection)) {
      return false;
    }
    List<String> running =
        Sql.queryStrings(connection, TRANSACTIONS, Database.AGENT_APPLICATION_NAME);
    if (oldTransactions != null) {
      running.retainAll(oldTransactions);
    }
    oldTransactions = running;
    if (!running.isEmpty()) {
      return false;
    }
    try {
      // One table in each transaction, so that no application is a deadlock victim.
      for (Table table : CatalogReader.readCatalog(connection).getTables()) {
        Sql.execute(
            connection,
            "BEGIN; SET LOCAL session_replication_role = replica; SET LOCAL synchronous_commit = off; SET LOCAL deadlock_timeout = 1; SET LOCAL lock_timeout = 200");
        FirstCopyGuard.removePolicies(connection, List.of(table));
        Sql.execute(connection, TableExchange.KEEP_CATALOG_VERSION + "; COMMIT");
      }
      return true;
    } catch (SQLException e) {
      if (!SqlStates.isLockFailure(e)) {
        throw e;
      }
      Sql.execute(connection, "ROLLBACK");
      return false;
    }
  }
}
