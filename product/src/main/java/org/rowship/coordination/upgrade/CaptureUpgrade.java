package org.rowship.coordination.upgrade;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.StampColumns;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;

/**
 * Copies a table's tombstones from the shared table of format 1. An insert whose MVCC snapshot is
 * older than the copy gets a serialization failure if its key has one.
 */
final class CaptureUpgrade {
  private static final String IS_TOMBSTONE = " WHERE table_id = ? AND placeholder_counter IS NULL";
  private static final String CHANGED_KEYS =
      "FROM rowship.changed_tombstone c WHERE c.table_id = ?";

  private CaptureUpgrade() {}

  /** Returns whether the shared table of format 1 still exists. */
  static boolean isUnfinished(Connection connection) throws SQLException {
    return Sql.hasRelation(connection, "rowship.changed_tombstone");
  }

  static boolean hasFormat1Triggers(Connection connection, Table table) throws SQLException {
    return Sql.queryBoolean(
        connection, "SELECT to_regproc(?) IS NOT NULL", "rowship.capture_" + table.id());
  }

  /** Does the long part while the table is not locked. It can be repeated. */
  static void prepareTable(Connection connection, Table table) throws SQLException {
    TombstoneTable tombstones = new TombstoneTable(table.schemaVersion());
    if (!Sql.hasRelation(connection, tombstones.getName())) {
      tombstones.create(connection);
      Sql.update(
          connection,
          tombstones.getInsert("rowship.tombstone u", "NULL") + IS_TOMBSTONE + " ORDER BY key",
          table.id());
    }
  }

  /** Runs while the table is locked, before its triggers are generated again. */
  static void upgradeTable(Connection connection, Table table) throws SQLException {
    TombstoneTable tombstones = new TombstoneTable(table.schemaVersion());
    Sql.update(
        connection,
        "DELETE FROM %s WHERE compact_key = ANY (ARRAY(SELECT %s %s))"
            .formatted(tombstones.getName(), tombstones.compactImage("c.key"), CHANGED_KEYS),
        table.id());
    Sql.update(
        connection,
        tombstones.getInsert("rowship.tombstone u", "NULL")
            + IS_TOMBSTONE
            + " AND key IN (SELECT c.key "
            + CHANGED_KEYS
            + ")",
        table.id(),
        table.id());
    Sql.execute(connection, "DROP FUNCTION rowship.capture_" + table.id() + " CASCADE");
    Sql.execute(
        connection,
        StampColumns.NAMES.stream()
            .map(name -> " ALTER " + name + " DROP NOT NULL")
            .collect(Collectors.joining(",", "ALTER TABLE " + table.name(), "")));
  }
}
