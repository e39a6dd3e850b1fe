package org.rowship.replication.snapshot;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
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
   * Returns for each subscription the number of rows and tombstones whose changes {@code since}
   * lacks, from one sample of random pages.
   */
  static long[] estimateSnapshotRowCounts(
      Connection connection, Catalog catalog, VersionVector since, List<Subscription> subscriptions)
      throws SQLException {
    long[] rowCounts = new long[subscriptions.size()];
    for (Table table : catalog.getTables()) {
      addRowCounts(
          connection,
          table.name(),
          StoredChanges.getUnknownCondition(since, "t._origin", "t._origin_counter"),
          Lists.transform(
              subscriptions, subscription -> ScopeSql.getRowCondition(table, subscription, "t")),
          rowCounts);
      TombstoneTable tombstones = new TombstoneTable(table.schemaVersion());
      addRowCounts(
          connection,
          tombstones.getName(),
          StoredChanges.getUnknownCondition(since, "t.origin", "t.counter"),
          Lists.transform(
              subscriptions,
              subscription ->
                  ScopeSql.getKeyCondition(table, subscription, tombstones.getKeyImage("t"))),
          rowCounts);
    }
    return rowCounts;
  }

  /** Adds to each of {@code rowCounts} the rows that satisfy {@code condition} and its filter. */
  private static void addRowCounts(
      Connection connection,
      String tableName,
      String condition,
      List<String> filters,
      long[] rowCounts)
      throws SQLException {
    long pageCount =
        Sql.queryLong(
            connection,
            "SELECT sum(pg_relation_size(member))::int8 / current_setting('block_size')::int FROM rowship.get_table_tree(?::regclass) member",
            tableName);
    if (pageCount == 0) {
      return;
    }
    double fraction = Math.min(1, SAMPLED_PAGE_COUNT / (double) pageCount);
    Sql.forEachRow(
        connection,
        "SELECT count(*) FILTER (WHERE %s) FROM %s t TABLESAMPLE SYSTEM (%s) REPEATABLE (1) WHERE %s"
            .formatted(
                String.join("), count(*) FILTER (WHERE ", filters),
                tableName,
                100 * fraction,
                condition),
        row -> {
          for (int index = 0; index < rowCounts.length; index++) {
            rowCounts[index] += Math.round((double) row.getLong(index + 1) / fraction);
          }
        });
  }
}
