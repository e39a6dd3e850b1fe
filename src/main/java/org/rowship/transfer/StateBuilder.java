package org.rowship.transfer;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.rowship.catalog.CatalogReader;
import org.rowship.catalog.Shape;
import org.rowship.catalog.Table;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.knowledge.ChangeId;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.segment.StateHeader;
import org.rowship.database.CopyReader;
import org.rowship.database.Sql;
import org.rowship.log.ParcelWriter;
import org.rowship.store.ConflictStore;
import org.rowship.store.RowPartitioner;
import org.rowship.store.RowStore;
import org.rowship.store.SnapshotKnowledge;
import org.rowship.store.StoredChanges;
import org.rowship.store.TombstoneStore;

/**
 * Writes one snapshot to a parcel: each row that has a loser or a missing base, each other row or
 * tombstone that the receiver does not know, and the superseded losers.
 */
final class StateBuilder {
  private static final int FORKED_PAGE_SIZE = 500;

  private static final String FORKED_KEYS =
      "(SELECT key FROM rowship.conflict_entry WHERE table_id = %1$s AND is_head UNION SELECT key FROM rowship.missing_base WHERE table_id = %1$s)";

  private final Connection connection;
  private final ParcelWriter output;
  private final Knowledge since;
  private final List<Change> block = new ArrayList<>();
  private long blockBytes;
  private long rowCount;

  StateBuilder(Connection connection, ParcelWriter output, Knowledge since) {
    this.connection = connection;
    this.output = output;
    this.since = since;
  }

  StateHeader build() throws SQLException, InterruptedException {
    Knowledge covered = SnapshotKnowledge.beginSnapshot(connection);
    for (Table table : CatalogReader.readCatalog(connection).getTables()) {
      writeTable(table.shape());
    }
    writeQuery(
        StateRole.SUPERSEDED_LOSER,
        "SELECT "
            + StoredChanges.LOSER_RECORD
            + " FROM rowship.conflict_entry t WHERE NOT is_head");
    writeBlock();
    connection.commit();
    connection.setAutoCommit(true);
    return new StateHeader(since, covered, rowCount, output.finish());
  }

  private void writeTable(Shape shape) throws SQLException, InterruptedException {
    String forkedKeys = FORKED_KEYS.formatted(shape.tableId());
    boolean hasForks = writeForkedRows(shape, forkedKeys);
    String isNotForked =
        hasForks ? " AND NOT EXISTS (SELECT FROM " + forkedKeys + " f WHERE f.key = %s)" : "";
    writeQuery(
        StateRole.HEAD,
        "SELECT "
            + StoredChanges.getRowRecord(shape)
            + " FROM "
            + shape.tableName()
            + " t WHERE "
            + StoredChanges.getUnknownCondition(since, "t._origin", "t._origin_counter")
            + isNotForked.formatted(shape.getKeyImage("t")));
    writeQuery(
        StateRole.HEAD,
        "SELECT "
            + StoredChanges.getTombstoneRecord(shape)
            + " FROM rowship.tombstone t WHERE t.placeholder_counter IS NULL AND t.table_id = "
            + shape.tableId()
            + " AND "
            + StoredChanges.getUnknownCondition(since, "t.origin", "t.counter")
            + isNotForked.formatted("t.key"));
  }

  /** Returns whether there were any. */
  private boolean writeForkedRows(Shape shape, String forkedKeys)
      throws SQLException, InterruptedException {
    long previousRowCount = rowCount;
    Sql.execute(connection, "DECLARE forked CURSOR FOR SELECT key FROM " + forkedKeys + " f");
    while (true) {
      List<Change> keys =
          Sql.query(
              connection,
              "FETCH " + FORKED_PAGE_SIZE + " FROM forked",
              row ->
                  ConflictStore.createMissingBase(
                      new RowKey(shape.tableId(), row.getBytes(1)), shape.id(), ChangeId.NONE, 0));
      if (keys.isEmpty()) {
        Sql.execute(connection, "CLOSE forked");
        return rowCount > previousRowCount;
      }
      for (List<Change> group : RowPartitioner.partitionChanges(connection, shape, keys)) {
        writeForkedGroup(shape, group);
      }
    }
  }

  private void writeForkedGroup(Shape shape, List<Change> keys)
      throws SQLException, InterruptedException {
    ConflictStore conflicts = new ConflictStore(connection);
    List<Change> changes = new ArrayList<>(new RowStore(connection, shape).readRows(keys, false));
    changes.addAll(new TombstoneStore(connection, shape).readTombstones(keys));
    conflicts.readHeads(keys).forEach(loser -> changes.add(loser.change()));
    conflicts
        .readMissingBases(keys)
        .forEach(base -> changes.add(StateRole.MISSING_BASE.assignTo(base)));
    changes.sort(Comparator.comparing(change -> change.key().image(), java.util.Arrays::compare));
    for (Change change : changes) {
      writeChange(change);
    }
  }

  private void writeQuery(StateRole role, String query) throws SQLException, InterruptedException {
    CopyReader reader = new CopyReader(connection, query);
    for (byte[] image = reader.read(); image != null; image = reader.read()) {
      writeChange(role.assignTo(StoredChanges.decodeRecord(image)));
    }
  }

  private void writeChange(Change change) throws InterruptedException {
    block.add(change);
    rowCount++;
    blockBytes += change.getByteCount();
    if (blockBytes > BlockCodec.TARGET_BYTES) {
      writeBlock();
    }
  }

  private void writeBlock() throws InterruptedException {
    if (!block.isEmpty()) {
      output.writeBlock(BlockCodec.encode(block));
      block.clear();
      blockBytes = 0;
    }
  }
}
