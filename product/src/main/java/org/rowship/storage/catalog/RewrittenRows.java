package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;

/**
 * Makes the rows in a table's new file visible to older MVCC snapshots, as {@code COPY FREEZE}
 * does. Those snapshots read the new file too, and would find it empty. The methods run in the
 * transaction that creates the file, which must hold {@code ACCESS EXCLUSIVE} on the table.
 */
public final class RewrittenRows {
  private static final String SCRIPT = "superuser/42_freeze.sql";
  private static final int BATCH_PAGE_COUNT = 4096;

  /** CLUSTER keeps other transactions' rows with their visibility. */
  private static final String FREEZE_PAGES =
      """
      SELECT count(*), rowship.freeze_rows(?::regclass, array_agg(ctid)) FROM ONLY %s
      WHERE ctid >= ?::tid AND ctid < ?::tid GROUP BY xmin HAVING rowship.is_own_xmin((array_agg(xmin))[1])
      """;

  /** The table keeps its choice of a clustered index. */
  private static final String CLUSTER =
      """
      SELECT format('CLUSTER %s USING %I', indrelid::regclass, relname)
        || CASE WHEN indisclustered THEN '' ELSE format('; ALTER TABLE ONLY %s SET WITHOUT CLUSTER', indrelid::regclass) END
      FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = ?::regclass AND (indisclustered OR indisprimary)
      ORDER BY indisclustered DESC LIMIT 1
      """;

  /** pg_dump keeps its lock on pg_extension, which it reads before it locks any table. */
  private static final String IS_DUMP_RUNNING =
      """
      SELECT EXISTS (SELECT FROM pg_locks l JOIN pg_stat_get_activity(NULL) a USING (pid)
        WHERE a.datid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND pid <> pg_backend_pid()
          AND a.backend_xmin IS NOT NULL AND (l.relation = 'pg_catalog.pg_extension'::regclass OR a.application_name = 'pg_dump'))
      """;

  private RewrittenRows() {}

  /** A dump that has its MVCC snapshot, but not yet its locks, would read the new files. */
  public static boolean isDumpRunning(Connection connection) throws SQLException {
    Sql.execute(connection, "SELECT pg_stat_clear_snapshot()");
    return Sql.queryBoolean(connection, IS_DUMP_RUNNING);
  }

  public static boolean canFreeze(Connection connection) throws SQLException {
    return SchemaScripts.isInstalled(connection, SCRIPT)
        && Sql.queryBoolean(
            connection,
            "SELECT current_setting('server_version_num')::int / 10000 <= 18 AND EXISTS (SELECT FROM pg_available_extensions WHERE name = 'pg_surgery')");
  }

  /**
   * Freezes the rows of a table that this transaction has rewritten. An index lookup would not
   * follow a HOT chain to a frozen row, so such chains are removed first.
   */
  public static void freezeRewrittenTable(Connection connection, String tableName)
      throws SQLException {
    if (Sql.queryBoolean(
            connection,
            "SELECT current_setting('track_counts')::bool AND pg_stat_get_xact_tuples_hot_updated(?::regclass) = 0",
            tableName)
        || tryRewrite(connection, tableName)) {
      freezeRows(connection, tableName);
    }
  }

  /**
   * Rewrites a table whose rows this transaction has inserted, and freezes them. Returns false if
   * that is impossible, or if an older MVCC snapshot could see deleted rows beside them. The caller
   * must then roll back to a savepoint.
   */
  public static boolean tryFreezeInsertedRows(Connection connection, String tableName)
      throws SQLException {
    // CLUSTER counts the deleted rows that it keeps.
    return tryRewrite(connection, tableName)
        && Sql.queryBoolean(
            connection,
            "SELECT reltuples = ?::float4 FROM pg_class WHERE oid = ?::regclass",
            freezeRows(connection, tableName),
            tableName);
  }

  /** Returns false if the table has no primary key, or has pending trigger events. */
  private static boolean tryRewrite(Connection connection, String tableName) throws SQLException {
    List<String> scripts = Sql.queryStrings(connection, CLUSTER, tableName);
    if (scripts.isEmpty()) {
      return false;
    }
    Sql.execute(connection, "SAVEPOINT rewrite");
    try {
      ApplicationSettings.executeScript(connection, scripts.get(0));
      Sql.execute(connection, "RELEASE rewrite");
      return true;
    } catch (SQLException e) {
      if (!SqlStates.hasState(e, "55006")) {
        throw e;
      }
      Sql.execute(connection, "ROLLBACK TO rewrite");
      return false;
    }
  }

  /** Returns the count of the frozen rows. */
  private static long freezeRows(Connection connection, String tableName) throws SQLException {
    long pageCount =
        Sql.queryLong(
            connection,
            "SELECT pg_relation_size(?::regclass) / current_setting('block_size')::int",
            tableName);
    long rowCount = 0;
    for (long page = 0; page < pageCount; page += BATCH_PAGE_COUNT) {
      for (long count :
          Sql.queryLongs(
              connection,
              FREEZE_PAGES.formatted(tableName),
              tableName,
              "(" + page + ",0)",
              "(" + (page + BATCH_PAGE_COUNT) + ",0)")) {
        rowCount += count;
      }
    }
    return rowCount;
  }
}
