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
import org.rowship.storage.catalog.RewrittenRows;

/**
 * Protects the readers whose MVCC snapshot precedes a table rewrite, in which the new file has no
 * rows. A query fails at a planner check, which {@link MovedRowGuard} removes together with its
 * own. Readers that pass that check, such as {@code COPY TO}, see the {@link RewrittenRows}.
 * pg_dump takes its snapshot before its locks, so the migration yields to a dump that has started
 * meanwhile.
 */
final class RewriteGuard {
  private static final String DUMP_GUARD_PREFIX = "rewrite_guard_";

  private static final String FILE_NODES =
      "SELECT oid::int8, relfilenode::int8 FROM pg_class WHERE relkind = 'r' AND relpersistence <> 't' AND relnamespace <> 'rowship'::regnamespace";

  /** A file node also changes by TRUNCATE, and by other transactions. */
  private static final String OWN_TABLES =
      "SELECT oid::regclass::text FROM pg_class WHERE oid::int8 = ANY (?::int8[]) AND rowship.is_own_rewrite(oid) AND pg_has_role(relowner, 'USAGE') AND relam = (SELECT oid FROM pg_am WHERE amname = 'heap')";

  /** The name includes the file node, so that the removal of an earlier check spares this one. */
  private static final String CREATE_CHECK =
      """
      SELECT format('CREATE STATISTICS IF NOT EXISTS rowship.%I ON (rowship.refuse_snapshot_before_rewrite(%L)) FROM %s',
        concat_ws('_', 'rewrite_check', oid, relfilenode), oid, oid::regclass)
      FROM pg_class WHERE oid = ?::regclass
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
  void protectReaders(LockBackoff backoff) throws SQLException {
    Set<Long> rewrittenOids =
        Maps.difference(fileNodes, readFileNodes()).entriesDiffering().keySet();
    if (rewrittenOids.isEmpty()) {
      return;
    }
    if (RewrittenRows.isDumpRunning(connection) && backoff.tryYield()) {
      throw SqlStates.createLockTimeout("a dump has started, which would lack the rewritten rows");
    }
    Sql.execute(connection, "SET LOCAL session_replication_role = replica");
    invalidateOlderDumps();
    boolean canFreeze = RewrittenRows.canFreeze(connection);
    Object oids = rewrittenOids.stream().mapToLong(Long::longValue).toArray();
    for (String name : Sql.queryStrings(connection, OWN_TABLES, oids)) {
      if (canFreeze) {
        RewrittenRows.freezeRewrittenTable(connection, name);
      }
      Sql.executeGenerated(connection, CREATE_CHECK, name);
    }
    Sql.execute(connection, "SET LOCAL session_replication_role = origin");
  }

  /**
   * Makes each dump with an older MVCC snapshot fail at a renamed table, because its rows would not
   * match its version vector.
   */
  private void invalidateOlderDumps() throws SQLException {
    String name =
        Sql.queryString(
            connection,
            "SELECT relname FROM pg_class WHERE relnamespace = 'rowship'::regnamespace AND relkind = 'r' AND starts_with(relname, ?)",
            DUMP_GUARD_PREFIX);
    long number = Long.parseLong(name.substring(DUMP_GUARD_PREFIX.length()));
    Sql.execute(
        connection,
        "ALTER TABLE rowship.%s RENAME TO %s".formatted(name, DUMP_GUARD_PREFIX + (number + 1)));
  }

  private Map<Long, Long> readFileNodes() throws SQLException {
    Map<Long, Long> nodes = new HashMap<>();
    Sql.forEachRow(connection, FILE_NODES, row -> nodes.put(row.getLong(1), row.getLong(2)));
    return nodes;
  }
}
