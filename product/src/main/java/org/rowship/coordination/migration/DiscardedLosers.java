package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.BinaryArray;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.DiscardedEntries;
import org.rowship.storage.store.StoredChanges;

/**
 * Keeps what a migration discards from unresolved losers. A loser's origin may be retired, rebuilt
 * or unaware of the conflict. So the head office also saves each open loser that it has, and the
 * other offices those that it may have lacked.
 */
final class DiscardedLosers {
  private static final String IS_OWN = "origin >> 48 = rowship.get_office_id()";

  private static final String LOSERS =
      """
      SELECT row_key, row_values, edited_at, origin FROM rowship.conflict_log e, LATERAL (%s) d (row_values)
      WHERE table_id = %s AND row_values IS NOT NULL AND (%s)
        AND NOT EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = e.conflict_id)
      """;

  /** Format 1 has kept dropped values in the loser, under another name. An orphan is a row. */
  private static final String DROPPED_VALUES =
      """
      SELECT jsonb_object_agg(v.key, value) FROM jsonb_each(losing_row) v
      WHERE (v.key = ANY (?) OR v.key LIKE '% (dropped by migration %)') AND value <> 'null' AND NOT rowship.is_row_violation(kind)
      """;

  private DiscardedLosers() {}

  /** Saves this office's own losers, and at the head office all open ones. */
  static void saveColumns(
      Connection connection,
      int version,
      SchemaVersion table,
      List<String> droppedColumns,
      boolean isHeadOffice)
      throws SQLException {
    // The caller has the replica role, which would skip capture.
    Sql.execute(connection, "SET LOCAL session_replication_role = origin");
    insertColumns(
        connection, version, table, droppedColumns, IS_OWN + (isHeadOffice ? " OR is_head" : ""));
    Sql.execute(connection, "SET LOCAL session_replication_role = replica");
  }

  /**
   * Saves other offices' open losers if the head office lacked the loser or the row that defeated
   * it. An entry of a repair exists at one office only.
   */
  static void saveUnseenColumns(
      Connection connection, Migration migration, Table table, List<String> droppedColumns)
      throws SQLException {
    SchemaVersion schemaVersion = table.schemaVersion();
    VersionVector known = migration.headVersionVector();
    String unseenLosers =
        """
        SELECT t.key, t.origin FROM rowship.conflict_entry t WHERE t.table_id = %s AND (%s OR t.key IN (
          SELECT %s FROM %s t WHERE %s UNION ALL SELECT t.key FROM %s t WHERE %2$s))
        UNION ALL SELECT t.key, t.origin FROM rowship.violation t WHERE t.table_id = %1$s AND (cause = 'repair' OR %2$s
          OR EXISTS (SELECT FROM jsonb_to_recordset(colliders) t (origin int8, counter int8) WHERE %2$s))
        """
            .formatted(
                table.id(),
                StoredChanges.getUnknownCondition(known, "t.origin", "t.counter"),
                schemaVersion.getKeyImage("t"),
                table.name(),
                StoredChanges.getUnknownCondition(known, "t._origin", "t._origin_counter"),
                new TombstoneTable(schemaVersion).getSubquery());
    insertColumns(
        connection,
        migration.version(),
        schemaVersion,
        droppedColumns,
        "is_head AND NOT %s AND (e.key, e.origin) IN (%s)".formatted(IS_OWN, unseenLosers));
  }

  /**
   * Saves the losers of a table whose conflict log is about to be deleted. They are from conflicts
   * that arose after the command's check.
   */
  static void saveRows(Connection connection, int version, Table table) throws SQLException {
    Sql.execute(connection, "LOCK TABLE " + table.name());
    DiscardedEntries.insertEntries(
        connection,
        version,
        table.schemaVersion(),
        LOSERS.formatted("SELECT losing_row", table.id(), IS_OWN + " OR is_head"));
  }

  /**
   * Saves this office's own losers of {@code keyImages}, and its descendants' open ones. The caller
   * has the replica role.
   */
  static void saveRowsOfKeys(
      Connection connection, int version, SchemaVersion table, BinaryArray keyImages)
      throws SQLException {
    String condition =
        "e.key IN (SELECT unnest(?)) AND (%s OR is_head AND origin >> 48 IN (%s))"
            .formatted(IS_OWN, DiscardedValues.SUBTREE_IDS);
    Sql.execute(connection, "SET LOCAL session_replication_role = origin");
    DiscardedEntries.insertEntries(
        connection,
        version,
        table,
        LOSERS.formatted("SELECT coalesce(losing_row, 'null')", table.tableId(), condition),
        keyImages,
        LocalState.readOfficeId(connection));
    Sql.execute(connection, "SET LOCAL session_replication_role = replica");
  }

  private static void insertColumns(
      Connection connection,
      int version,
      SchemaVersion table,
      List<String> droppedColumns,
      String condition)
      throws SQLException {
    DiscardedEntries.insertEntries(
        connection,
        version,
        table,
        LOSERS.formatted(DROPPED_VALUES, table.tableId(), condition),
        (Object) droppedColumns.toArray(String[]::new));
  }
}
