package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.ScopeSql;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.StoredChanges;

/** Estimates row counts without reading whole tables. */
final class SnapshotEstimator {
  /** The standard error of an estimated row count is then about 3%. */
  private static final int SAMPLED_PAGE_COUNT = 1000;

  private SnapshotEstimator() {}

  /**
   * Returns the number of replicated rows, from the server's statistics. It takes no table lock,
   * because a link's thread calls it.
   */
  static long estimateTableRowCount(Connection connection) throws SQLException {
    return Sql.queryLong(
        connection,
        """
        WITH RECURSIVE member (oid) AS (
          SELECT relation::oid FROM rowship.replicated_table UNION SELECT inhrelid FROM member JOIN pg_inherits ON inhparent = member.oid)
        SELECT sum(greatest(c.reltuples::int8, pg_stat_get_live_tuples(c.oid)))::int8
        FROM member JOIN pg_class c USING (oid) WHERE c.relkind = 'r'
        """);
  }

  /**
   * Returns the number of rows and tombstones whose changes {@code since} lacks, from random pages.
   */
  static long estimateSnapshotRowCount(
      Connection connection, Catalog catalog, VersionVector since, Subscription subscription)
      throws SQLException {
    long rowCount = 0;
    for (Table table : catalog.getTables()) {
      rowCount +=
          estimateRowCount(
              connection,
              table.name(),
              StoredChanges.getUnknownCondition(since, "t._origin", "t._origin_counter")
                  + " AND "
                  + ScopeSql.getRowCondition(table, subscription, "t"));
      TombstoneTable tombstones = new TombstoneTable(table.schemaVersion());
      rowCount +=
          estimateRowCount(
              connection,
              tombstones.getName(),
              StoredChanges.getUnknownCondition(since, "t.origin", "t.counter")
                  + " AND "
                  + ScopeSql.getKeyCondition(table, subscription, tombstones.getKeyImage("t")));
    }
    return rowCount;
  }

  private static long estimateRowCount(Connection connection, String tableName, String condition)
      throws SQLException {
    long pageCount =
        Sql.queryLong(
            connection,
            "SELECT sum(pg_relation_size(member))::int8 / current_setting('block_size')::int FROM rowship.get_table_tree(?::regclass) member",
            tableName);
    if (pageCount == 0) {
      return 0;
    }
    double fraction = Math.min(1, SAMPLED_PAGE_COUNT / (double) pageCount);
    return Sql.queryOne(
        connection,
        "SELECT count(*) FROM %s t TABLESAMPLE SYSTEM (%s) REPEATABLE (1) WHERE %s"
            .formatted(tableName, 100 * fraction, condition),
        row -> Math.round((double) row.getLong(1) / fraction));
  }
}
