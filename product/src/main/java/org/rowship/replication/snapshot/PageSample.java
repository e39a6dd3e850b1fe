package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/**
 * A random subset of a table's pages. Each query reads the same subset.
 *
 * @param pageCount of the whole table, with its partitions
 */
record PageSample(String tableName, long pageCount) {
  /** The standard error of an estimated row count is then about 3%. */
  private static final double SAMPLED_PAGE_COUNT = 1000;

  static PageSample create(Connection connection, String tableName) throws SQLException {
    return Sql.queryOne(
        connection,
        "SELECT sum(pg_relation_size(member))::int8 / current_setting('block_size')::int FROM rowship.get_table_tree(?::regclass) member",
        row -> new PageSample(tableName, row.getLong(1)),
        tableName);
  }

  double getFraction() {
    return Math.min(1, SAMPLED_PAGE_COUNT / (double) Math.max(1, pageCount));
  }

  /** Returns the sample for a FROM clause, with the alias {@code t}. */
  String toSql() {
    return "%s t TABLESAMPLE SYSTEM (%s) REPEATABLE (1)".formatted(tableName, 100 * getFraction());
  }

  /** Estimates how many rows {@code t} of the whole table satisfy {@code condition}. */
  long estimateRowCount(Connection connection, String condition) throws SQLException {
    return Sql.queryOne(
        connection,
        "SELECT count(*) FROM " + toSql() + " WHERE " + condition,
        row -> Math.round((double) row.getLong(1) / getFraction()));
  }
}
