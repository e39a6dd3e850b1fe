package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.rowship.platform.database.Sql;

/**
 * What a statement has read and written, by PostgreSQL's statistics and locks.
 *
 * @param sourceScanCount the scans of the given replicated tables
 * @param localWriteCount the written rows of local tables, and the new write locks on local
 *     relations
 * @param writeCount the same for all relations but the catalogs
 */
record RowAccesses(
    long sourceScanCount, long localScanCount, long localWriteCount, long writeCount) {
  private record Counts(String kind, long scanCount, long writeCount) {}

  /** Runs {@code statement}. {@code tableOids} is an SQL array of replicated tables. */
  static RowAccesses measureStatement(Connection connection, String tableOids, Sql.Action statement)
      throws SQLException {
    Map<Long, Counts> before = readCounts(connection, tableOids);
    statement.run();
    Map<String, Long> scanCounts = new HashMap<>();
    Map<String, Long> writeCounts = new HashMap<>();
    readCounts(connection, tableOids)
        .forEach(
            (oid, after) -> {
              Counts earlier = before.getOrDefault(oid, new Counts(after.kind(), 0, 0));
              scanCounts.merge(after.kind(), after.scanCount() - earlier.scanCount(), Long::sum);
              // TRUNCATE resets the counts of rows.
              writeCounts.merge(
                  after.kind(), Math.abs(after.writeCount() - earlier.writeCount()), Long::sum);
            });
    long catalogWriteCount = writeCounts.getOrDefault("catalog", 0L);
    return new RowAccesses(
        scanCounts.getOrDefault("source", 0L),
        scanCounts.getOrDefault("local", 0L),
        writeCounts.getOrDefault("local", 0L),
        writeCounts.values().stream().mapToLong(Long::longValue).sum() - catalogWriteCount);
  }

  /** Returns all users' replicated tables as an SQL array. It needs the agent's role. */
  static String readTableOids(Connection connection) throws SQLException {
    return Sql.queryString(
        connection,
        "SELECT ARRAY(SELECT relation::oid FROM rowship.replicated_table WHERE definition IS NOT NULL)::text");
  }

  boolean derivesLocalRows() {
    return sourceScanCount > 0 && localWriteCount > 0;
  }

  private static Map<Long, Counts> readCounts(Connection connection, String tableOids)
      throws SQLException {
    Map<Long, Counts> countsByOid = new HashMap<>();
    Sql.forEachRow(
        connection,
        "SELECT * FROM rowship.list_row_accesses(?::pg_catalog.oid[])",
        row ->
            countsByOid.put(
                row.getLong(1), new Counts(row.getString(2), row.getLong(3), row.getLong(4))),
        tableOids);
    return countsByOid;
  }
}
