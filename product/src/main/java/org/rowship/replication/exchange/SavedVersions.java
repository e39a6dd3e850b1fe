package org.rowship.replication.exchange;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.RowPartitioner;
import org.rowship.storage.store.StoredChanges;

/** Reads and writes {@code rowship_shadow.saved_version}. */
record SavedVersions(Connection connection) {
  /** Takes changes of the snapshot, with their roles. */
  void saveChanges(List<Change> changes) throws SQLException {
    if (!changes.isEmpty()) {
      ChangeRelation relation =
          new ChangeRelation(changes)
              .withRowKey()
              .withBytes("block", change -> BlockCodec.encode(List.of(change)))
              .withNumber("block_bytes", WireType.INT4, Change::getByteCount);
      Sql.update(
          connection,
          "INSERT INTO rowship_shadow.saved_version SELECT table_id, key, NULL, block, block_bytes FROM "
              + relation.toSql(),
          relation.getParameters());
    }
  }

  /** Returns the memory that {@link #readChanges} needs for each of {@code keys}. */
  ToLongFunction<Change> measureChanges(List<Change> keys) throws SQLException {
    return RowPartitioner.measureEntries(
        connection,
        keys,
        "rowship_shadow.saved_version",
        "true",
        "coalesce(t.block_bytes, length(t.record)) + " + StoredChanges.STAMP_HEAP_BYTES);
  }

  /**
   * Returns the snapshot's saved changes for {@code keys}, possibly with duplicates. Passes the
   * other versions that were removed from the shadow to {@code removedConsumer}.
   */
  List<Change> readChanges(List<Change> keys, Consumer<Change> removedConsumer)
      throws SQLException {
    ChangeRelation relation = new ChangeRelation(keys).withRowKey();
    List<Change> changes = new ArrayList<>();
    Sql.forEachRow(
        connection,
        "SELECT record, block FROM rowship_shadow.saved_version t, "
            + relation.toSql()
            + ChangeRelation.KEY_MATCH,
        row -> {
          if (row.getBytes(1) == null) {
            changes.addAll(BlockCodec.decode(row.getBytes(2)));
          } else {
            removedConsumer.accept(StoredChanges.readChange(row));
          }
        },
        relation.getParameters());
    return changes;
  }
}
