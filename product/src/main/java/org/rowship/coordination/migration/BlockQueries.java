package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.rowship.platform.database.Sql;

/**
 * Tells the queries of a block or a function from the scans of its DDL. A release before 0.4.0 has
 * issued such code as it is, so it runs at each office.
 */
final class BlockQueries {
  private static final Set<String> TABLE_FILLING_TAGS = Set.of("CREATE TABLE AS", "SELECT INTO");

  /** A statement that writes no row leaves only this lock, which an earlier one can have taken. */
  private static final String HAS_LOCAL_WRITE_LOCK =
      "SELECT rowship.has_local_write_lock(?::pg_catalog.oid[])";

  private BlockQueries() {}

  /**
   * Runs {@code block}, and returns whether it has queried the tables in the SQL array {@code
   * tableOids}, and may have written the result to a local table.
   */
  static boolean derivesLocalRows(Connection connection, String tableOids, Sql.Action block)
      throws SQLException {
    long previousCount = readScanCount(connection, tableOids);
    ScriptRunner.setLocal(connection, "rowship.counted_tables", tableOids);
    List<DdlEvent> events = new ArrayList<>();
    RowAccesses accesses =
        RowAccesses.measureStatement(
            connection, tableOids, () -> events.addAll(DdlEvent.recordEvents(connection, block)));
    ScriptRunner.setLocal(connection, "rowship.counted_tables", "");
    if (events.isEmpty() && accesses.derivesLocalRows()) {
      return true;
    }
    boolean hasQueried = false;
    int depth = 0;
    for (DdlEvent event : events) {
      boolean hasScanned = event.scanCount() > previousCount;
      if (hasScanned && event.isEnd() && TABLE_FILLING_TAGS.contains(event.tag())) {
        return true;
      }
      hasQueried |= hasScanned && depth == 0;
      depth += event.isEnd() ? -1 : 1;
      previousCount = event.scanCount();
    }
    hasQueried |= readScanCount(connection, tableOids) > previousCount;
    return hasQueried && Sql.queryBoolean(connection, HAS_LOCAL_WRITE_LOCK, tableOids);
  }

  private static long readScanCount(Connection connection, String tableOids) throws SQLException {
    return Sql.queryLong(
        connection, "SELECT rowship.count_source_scans(?::pg_catalog.oid[])", tableOids);
  }
}
