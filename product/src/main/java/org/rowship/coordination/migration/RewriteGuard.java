package org.rowship.coordination.migration;

import com.google.common.collect.Maps;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.LockBackoff;

/**
 * Keeps a table rewrite from emptying a dump. pg_dump takes its MVCC snapshot before its locks, and
 * a rewritten table has no rows in an older snapshot. So the migration yields to a dump that has
 * started meanwhile. A dump that it cannot see, as on a standby, fails at a renamed table. Other
 * transactions with an older snapshot fail at a planner check, which {@link MovedRowGuard} removes
 * together with its own.
 */
final class RewriteGuard {
  private static final String TABLE_PREFIX = "rewrite_guard_";

  private static final String FILE_NODES =
      "SELECT oid::int8, relfilenode::int8 FROM pg_class WHERE relkind = 'r' AND relpersistence <> 't' AND relnamespace <> 'rowship'::regnamespace";

  /** pg_dump keeps its lock on pg_extension, which it reads before it locks any table. */
  private static final String IS_DUMP_RUNNING =
      """
      SELECT EXISTS (SELECT FROM pg_locks l JOIN pg_stat_get_activity(NULL) a USING (pid)
        WHERE a.datid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND pid <> pg_backend_pid()
          AND a.backend_xmin IS NOT NULL AND (l.relation = 'pg_catalog.pg_extension'::regclass OR a.application_name = 'pg_dump'))
      """;

  /** The name includes the file node, so that the removal of an earlier check spares this one. */
  private static final String CREATE_CHECKS =
      """
      SELECT format('CREATE STATISTICS IF NOT EXISTS rowship.%I ON (rowship.refuse_snapshot_before_rewrite(%L)) FROM %s',
        concat_ws('_', 'rewrite_check', oid, relfilenode), oid, oid::regclass)
      FROM pg_class WHERE oid::int8 = ANY (?::int8[])
        AND coalesce(pg_partition_root(oid), oid::regclass) IN (SELECT relation FROM rowship.replicated_table)
      """;

  private final Connection connection;
  private final Map<Long, Long> fileNodes;

  /** Must precede the migration's changes. */
  RewriteGuard(Connection connection) throws SQLException {
    this.connection = connection;
    fileNodes = readFileNodes();
  }

  /**
   * Must follow the migration's changes. It yields only once for each {@code backoff}, because
   * frequent dumps would otherwise starve a long rewrite.
   */
  void protectDumps(LockBackoff backoff) throws SQLException {
    Set<Long> rewrittenOids =
        Maps.difference(fileNodes, readFileNodes()).entriesDiffering().keySet();
    if (rewrittenOids.isEmpty()) {
      return;
    }
    if (isDumpRunning(connection) && backoff.tryYield()) {
      throw SqlStates.createLockTimeout("a dump has started, which would lack the rewritten rows");
    }
    String name =
        Sql.queryString(
            connection,
            "SELECT relname FROM pg_class WHERE relnamespace = 'rowship'::regnamespace AND relkind = 'r' AND starts_with(relname, ?)",
            TABLE_PREFIX);
    long number = Long.parseLong(name.substring(TABLE_PREFIX.length()));
    Sql.execute(
        connection,
        "SET LOCAL session_replication_role = replica; ALTER TABLE rowship.%s RENAME TO %s"
            .formatted(name, TABLE_PREFIX + (number + 1)));
    Sql.executeGenerated(
        connection,
        CREATE_CHECKS,
        (Object) rewrittenOids.stream().mapToLong(Long::longValue).toArray());
    Sql.execute(connection, "SET LOCAL session_replication_role = origin");
  }

  static boolean isDumpRunning(Connection connection) throws SQLException {
    Sql.execute(connection, "SELECT pg_stat_clear_snapshot()");
    return Sql.queryBoolean(connection, IS_DUMP_RUNNING);
  }

  private Map<Long, Long> readFileNodes() throws SQLException {
    Map<Long, Long> nodes = new HashMap<>();
    Sql.forEachRow(connection, FILE_NODES, row -> nodes.put(row.getLong(1), row.getLong(2)));
    return nodes;
  }
}
