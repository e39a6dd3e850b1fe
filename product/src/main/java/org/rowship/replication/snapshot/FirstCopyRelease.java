package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.rowship.platform.database.Sql;
import org.rowship.replication.exchange.TableExchange;
import org.rowship.storage.catalog.RewrittenRows;
import org.rowship.storage.catalog.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the {@link FirstCopyGuard}'s policies in the transaction of an in-place first copy. Later,
 * an open reader could prevent that, and {@code COPY FROM} fails under row security. {@code COPY
 * TO} with an older MVCC snapshot then passes, so the rows are frozen.
 */
final class FirstCopyRelease {
  /** Freezing needs a rewrite, during which statements wait instead of failing. */
  private static final long MAX_BYTES = 64 << 20;

  private static final String FILLED_MEMBERS =
      """
      SELECT relation::text, pg_total_relation_size(relation) FROM rowship.guarded_table JOIN pg_class c ON c.oid = relation
      WHERE pg_relation_size(relation) > 0
      """;

  private static final Logger LOG = LoggerFactory.getLogger(FirstCopyRelease.class);

  private FirstCopyRelease() {}

  /** Returns false if it has changed nothing. {@link GuardRemoval} then removes the policies. */
  static boolean tryRemovePolicies(Connection connection) throws SQLException {
    Map<String, Long> sizesByName = new HashMap<>();
    Sql.forEachRow(
        connection, FILLED_MEMBERS, row -> sizesByName.put(row.getString(1), row.getLong(2)));
    List<Table> tables = FirstCopyGuard.findGuardedTables(connection);
    if (tables.isEmpty()
        || sizesByName.values().stream().mapToLong(Long::longValue).sum() > MAX_BYTES
        || !RewrittenRows.canFreeze(connection)) {
      return false;
    }
    Sql.execute(connection, "SAVEPOINT guarded");
    try {
      if (tryFreezeRows(connection, tables, sizesByName.keySet())) {
        FirstCopyGuard.removePolicies(connection, tables);
        for (Table table : tables) {
          FirstCopyGuard.installPlannerCheck(connection, table);
        }
        Sql.execute(connection, TableExchange.KEEP_CATALOG_VERSION);
        Sql.execute(connection, "RELEASE guarded");
        return true;
      }
    } catch (SQLException e) {
      LOG.info("the first copy keeps its row security policies for now: {}", e.getMessage());
    }
    Sql.execute(connection, "ROLLBACK TO guarded");
    return false;
  }

  /** Only a role that bypasses row security can keep a lock. It must not be a deadlock victim. */
  private static boolean tryFreezeRows(
      Connection connection, List<Table> tables, Set<String> filledNames) throws SQLException {
    String lockTimeout = Sql.queryString(connection, "SHOW lock_timeout");
    Sql.execute(
        connection,
        "SET LOCAL lock_timeout = 200; LOCK TABLE "
            + tables.stream().map(Table::name).collect(Collectors.joining(", ")));
    for (String name : filledNames) {
      if (!RewrittenRows.tryFreezeInsertedRows(connection, name)) {
        return false;
      }
    }
    Sql.execute(connection, "SET LOCAL lock_timeout = " + Sql.quoteLiteral(lockTimeout));
    return !RewrittenRows.isDumpRunning(connection);
  }
}
