package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.codec.BlockCodec;
import org.rowship.platform.database.Sql;
import org.rowship.platform.text.Units;
import org.rowship.replication.exchange.DiskSpace;
import org.rowship.storage.catalog.SchemaVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The head office's copies of removed tables. A restored office needs one if each neighbor has
 * changed its plain table since the removal.
 */
final class FinalCopies {
  private static final Logger LOG = LoggerFactory.getLogger(FinalCopies.class);
  private static final int DELETION_ROW_COUNT = 100_000;

  /** The tuple header, the other columns and the index entry. */
  private static final int ROW_OVERHEAD_BYTES = 100;

  /** Pages can be half empty, the WAL takes as much again, and the applications need the rest. */
  private static final int MIN_FREE_TO_COPY_RATIO = 10;

  private static final String IS_COPY_NEEDED =
      "SELECT resolved_conflict_age > '0' AND (SELECT count(*) FROM rowship.office) > 1 FROM rowship.retention";

  private static final String PAGE =
      """
      SELECT key, row_values FROM (
        SELECT *, sum(length(key) + length(row_values)) OVER (ORDER BY row_number) - length(key) - length(row_values) AS preceding_bytes
        FROM (SELECT * FROM rowship.final_row WHERE schema_version_id = ? AND row_number > ? ORDER BY row_number LIMIT 5000) t) t
      WHERE preceding_bytes < ? ORDER BY row_number
      """;

  /** A dropped table's values must not outlive it, and a snapshot has a table that replicates. */
  private static final String EXPIRED_IDS =
      """
      SELECT schema_version_id FROM rowship.final_copy c
      WHERE created_at < now() - (SELECT resolved_conflict_age FROM rowship.retention) OR NOT EXISTS (SELECT FROM pg_class WHERE oid = c.relation)
        OR c.relation IN (SELECT relation FROM rowship.replicated_table)
      """;

  private FinalCopies() {}

  /**
   * The caller has blocked the writers of {@code table}. The removal must not fail for lack of
   * space for a copy.
   */
  static void createCopy(Connection connection, SchemaVersion table) throws SQLException {
    if (Sql.queryBoolean(connection, IS_COPY_NEEDED)) {
      createCopy(
          connection, table, DiskSpace.readFreeBytesForTable(connection, "rowship.final_row"));
    }
  }

  static void createCopy(Connection connection, SchemaVersion table, long freeBytes)
      throws SQLException {
    String images =
        "SELECT %s AS key, %s AS row_values FROM %s t"
            .formatted(table.getKeyImage("t"), table.getValuesImage("t"), table.tableName());
    long copyBytes =
        Sql.queryLong(
            connection,
            "SELECT coalesce(sum(length(key) + length(row_values) + %s), 0) FROM (%s) t"
                .formatted(ROW_OVERHEAD_BYTES, images));
    if (copyBytes > freeBytes / MIN_FREE_TO_COPY_RATIO) {
      LOG.warn(
          "no copy of {} is kept for restored offices, because it needs {} and {} are free",
          table.tableName(),
          Units.formatBytes(copyBytes),
          Units.formatBytes(freeBytes));
      return;
    }
    Sql.update(
        connection,
        "INSERT INTO rowship.final_copy (schema_version_id, relation) VALUES (?, ?::regclass)",
        table.id(),
        table.tableName());
    Sql.execute(
        connection,
        "INSERT INTO rowship.final_row SELECT %s, row_number() OVER (), * FROM (%s) t"
            .formatted(table.id(), images));
  }

  /** Returns the rows after the first {@code skippedRowCount}, or none if there is no copy. */
  static List<RemovedRowExchange.Row> readPage(
      Connection connection, int schemaVersionId, long skippedRowCount) throws SQLException {
    return Sql.query(
        connection,
        PAGE,
        row -> new RemovedRowExchange.Row(row.getBytes(1), row.getBytes(2)),
        schemaVersionId,
        skippedRowCount,
        BlockCodec.TARGET_BYTES);
  }

  /** Takes an auto-commit connection, so that each transaction is short. */
  static void deleteExpiredCopies(Connection connection) throws SQLException {
    for (int schemaVersionId : Sql.queryInts(connection, EXPIRED_IDS)) {
      long rowCount =
          Sql.queryLong(
              connection,
              "SELECT coalesce(max(row_number), 0) FROM rowship.final_row WHERE schema_version_id = ?",
              schemaVersionId);
      for (long start = 0; start < rowCount; start += DELETION_ROW_COUNT) {
        Sql.update(
            connection,
            "DELETE FROM rowship.final_row WHERE schema_version_id = ? AND row_number > ? AND row_number <= ?",
            schemaVersionId,
            start,
            start + DELETION_ROW_COUNT);
      }
      Sql.update(
          connection,
          "DELETE FROM rowship.final_copy WHERE schema_version_id = ?",
          schemaVersionId);
    }
  }
}
