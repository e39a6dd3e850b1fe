package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.core.change.RowKey;
import org.rowship.core.expiry.ExpiredKeys;
import org.rowship.platform.database.BinaryArray;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TombstoneTable;

/** Deletes what Rowship stores about the expired keys of one table. Takes a transaction. */
record ExpiredState(Connection connection, SchemaVersion table, ExpiredKeys expiredKeys) {
  private static final int BATCH_KEY_COUNT = 5000;

  private static final List<String> CONFLICT_TABLES =
      List.of("rowship.conflict_entry", "rowship.violation", "rowship.missing_base");

  @FunctionalInterface
  private interface BatchConsumer {
    void accept(BinaryArray keyImages) throws SQLException;
  }

  /** Saves the unresolved losers first. The caller has the replica role. */
  void deleteConflicts() throws SQLException {
    String condition = " WHERE table_id = " + table.tableId();
    forEachBatch(
        String.join(
            " UNION ",
            CONFLICT_TABLES.stream().map(name -> "SELECT key FROM " + name + condition).toList()),
        keyImages -> {
          DiscardedLosers.saveRowsOfKeys(
              connection, expiredKeys.migrationVersion(), table, keyImages);
          for (String name : CONFLICT_TABLES) {
            Sql.update(
                connection,
                "DELETE FROM " + name + condition + " AND key IN (SELECT unnest(?))",
                keyImages);
          }
        });
  }

  void deleteTombstones() throws SQLException {
    TombstoneTable tombstones = new TombstoneTable(table);
    forEachBatch(
        "SELECT key FROM " + tombstones.getSubquery() + " t",
        keyImages ->
            Sql.update(
                connection,
                "DELETE FROM %s WHERE compact_key = ANY (ARRAY(SELECT %s FROM unnest(?) image))"
                    .formatted(tombstones.getName(), tombstones.compactImage("image")),
                keyImages));
  }

  /** Passes on the expired ones of the key images that {@code query} selects. */
  private void forEachBatch(String query, BatchConsumer consumer) throws SQLException {
    List<byte[]> images = new ArrayList<>();
    Sql.Action flush =
        () -> {
          BinaryArray array = new BinaryArray(WireType.BYTEA, images.size());
          images.forEach(array::addBytes);
          consumer.accept(array);
          images.clear();
        };
    Sql.forEachRow(
        connection,
        query,
        row -> {
          byte[] image = row.getBytes(1);
          if (expiredKeys.containsKey(new RowKey(table.tableId(), image))) {
            images.add(image);
          }
          if (images.size() == BATCH_KEY_COUNT) {
            flush.run();
          }
        });
    if (!images.isEmpty()) {
      flush.run();
    }
  }
}
