package org.rowship.storage.store;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.platform.database.Sql;

/** Splits a table or leaf partition into ranges of pages, which connections scan in parallel. */
public final class PageRanges {
  /** A shorter range is not worth a statement of its own. */
  public static final int MIN_PAGE_COUNT = 500;

  private PageRanges() {}

  /**
   * Returns 1 to {@code maxCount} conditions on the alias {@code t}. Under one MVCC snapshot, each
   * row satisfies exactly one. The caller must hold a lock on the table, because a rewrite moves
   * rows.
   */
  public static List<String> splitTable(Connection connection, String tableName, int maxCount)
      throws SQLException {
    long pageCount = countPages(connection, tableName);
    return getConditions(
        pageCount, Longs.constrainToRange(pageCount / MIN_PAGE_COUNT, 1, maxCount));
  }

  /** Like {@link #splitTable}, for any number of ranges with up to {@code maxPageCount} pages. */
  public static List<String> splitBySize(Connection connection, String tableName, int maxPageCount)
      throws SQLException {
    long pageCount = countPages(connection, tableName);
    return getConditions(pageCount, pageCount / maxPageCount + 1);
  }

  private static long countPages(Connection connection, String tableName) throws SQLException {
    return Sql.queryLong(
        connection,
        "SELECT pg_relation_size(?::regclass) / current_setting('block_size')::int",
        tableName);
  }

  private static List<String> getConditions(long pageCount, long count) {
    List<String> conditions = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      conditions.add(
          "t.ctid >= '("
              + pageCount * index / count
              + ",0)'"
              + (index == count - 1
                  ? ""
                  : " AND t.ctid < '(" + pageCount * (index + 1) / count + ",0)'"));
    }
    return conditions;
  }

  /**
   * Returns the statements that start a transaction with the MVCC snapshot of {@code connection}.
   */
  public static String exportSnapshot(Connection connection) throws SQLException {
    return "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT "
        + Sql.queryString(connection, "SELECT quote_literal(pg_export_snapshot())");
  }
}
