package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;

/**
 * The tombstones of deletes that lost just before a table exchange. The exchange's own transaction
 * turns them into losers, so a dump that spans it has each beside the row that outranks it.
 */
public final class SurplusTombstones {
  /** The outer match spares a tombstone that a concurrent delete has replaced. */
  private static final String DELETE =
      """
      DELETE FROM %1$s WHERE (compact_key, origin, counter) IN (
        SELECT d.compact_key, d.origin, d.counter FROM %1$s d JOIN %2$s t ON d.compact_key = %3$s
        WHERE (d.token_epoch, d.version, d.edited_at, d.origin, d.counter) < (t._token_epoch, t._version, t._edited_at, t._origin, t._origin_counter))
      """;

  private SurplusTombstones() {}

  /** Anti-entropy then delivers the losers, as it does those of updates. */
  public static void deleteTombstones(Connection connection) throws SQLException {
    int deletedCount = 0;
    for (Table table : CatalogReader.readCatalog(connection).getTables()) {
      TombstoneTable tombstones = new TombstoneTable(table.schemaVersion());
      if (Sql.queryBoolean(connection, "SELECT EXISTS (TABLE " + tombstones.getName() + ")")) {
        deletedCount +=
            Sql.update(
                connection,
                DELETE.formatted(
                    tombstones.getName(), table.name(), tombstones.getCompactKey("t")));
      }
    }
    if (deletedCount > 0) {
      ComparisonRequests.requestComparison(connection);
    }
  }
}
