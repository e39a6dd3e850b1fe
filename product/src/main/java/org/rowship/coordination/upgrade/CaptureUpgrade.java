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
final class CaptureUpgrade implements UpgradeStep {
  @Override
  public void upgradeTable(Connection connection, Table table) throws SQLException {
    TombstoneTable tombstones = new TombstoneTable(table.schemaVersion());
    tombstones.create(connection);
    Sql.update(
        connection,
        tombstones.getInsert("rowship.tombstone u")
            + " WHERE table_id = ? AND placeholder_counter IS NULL ORDER BY key",
        table.id());
    Sql.execute(
        connection,
        StampColumns.NAMES.stream()
            .map(name -> " ALTER " + name + " DROP NOT NULL")
            .collect(Collectors.joining(",", "ALTER TABLE " + table.name(), "")));
  }
}
