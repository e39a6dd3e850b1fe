package org.rowship.coordination.upgrade;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.core.change.RowKey;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;

/** Deletes the tokens that format 2 granted for keys that no row can have. */
final class InvalidTokenKeys {
  private InvalidTokenKeys() {}

  static void deleteTokens(Connection connection, Catalog catalog) throws SQLException {
    for (Table table : catalog.getTables()) {
      if (table.token()) {
        TombstoneTable tombstones = new TombstoneTable(table.schemaVersion());
        List<byte[]> compactKeys = new ArrayList<>();
        Sql.forEachRow(
            connection,
            "SELECT key, compact_key FROM %s d WHERE edited_at = 'epoch'"
                .formatted(tombstones.getSubquery()),
            row -> {
              if (!new RowKey(table.id(), row.getBytes(1)).isInsertable()) {
                compactKeys.add(row.getBytes(2));
              }
            });
        Sql.update(
            connection,
            "DELETE FROM " + tombstones.getName() + " WHERE compact_key = ANY (?::bytea[])",
            (Object) compactKeys.toArray(byte[][]::new));
      }
    }
  }
}
