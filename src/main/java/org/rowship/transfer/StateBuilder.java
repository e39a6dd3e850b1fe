package org.rowship.transfer;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.rowship.catalog.Catalog;
import org.rowship.catalog.CatalogReader;
import org.rowship.catalog.Shape;
import org.rowship.catalog.Table;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.knowledge.ChangeId;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.segment.Parcel;
import org.rowship.core.segment.StateEstimate;
import org.rowship.core.segment.StateHeader;
import org.rowship.database.CopyReader;
import org.rowship.database.Sql;
import org.rowship.log.ParcelWriter;
import org.rowship.store.ConflictStore;
import org.rowship.store.RowCopy;
import org.rowship.store.RowPartitioner;
import org.rowship.store.RowStore;
import org.rowship.store.SnapshotKnowledge;
import org.rowship.store.StoredChanges;
import org.rowship.store.TombstoneStore;
import org.rowship.task.Pipeline;

/**
 * Writes one snapshot to a parcel: each row that has a loser or a missing base, each other row or
 * tombstone that the receiver does not know, and the superseded losers.
 */
final class StateBuilder {
  private static final int FORKED_PAGE_SIZE = 500;
  private static final int PARTS_PER_REPORT = 16;

  private static final String FORKED_KEYS =
      "(SELECT key FROM rowship.conflict_entry WHERE table_id = %1$s AND is_head UNION SELECT key FROM rowship.missing_base WHERE table_id = %1$s)";

  private final Connection connection;
  private final ParcelWriter output;
  private final Knowledge since;
  private final Consumer<StateHeader> progress;
  private final Pipeline encoders = new Pipeline("state-encoder");
  private Knowledge covered = Knowledge.EMPTY;
  private StateEstimate estimate = StateEstimate.EMPTY;
  private List<Change> block = new ArrayList<>();
  private long blockBytes;
  private long rowCount;
  private int reportedPartCount;

  StateBuilder(
      Connection connection, ParcelWriter output, Knowledge since, Consumer<StateHeader> progress) {
    this.connection = connection;
    this.output = output;
    this.since = since;
    this.progress = progress;
  }

  StateHeader build() throws SQLException, InterruptedException {
    covered = SnapshotKnowledge.beginSnapshot(connection);
    Catalog catalog = CatalogReader.readCatalog(connection);
    estimate = StateSampler.estimateState(connection, catalog, since);
    progress.accept(new StateHeader(since, covered, estimate, 0, output.getLoggedPrefix(), false));
    try (encoders) {
      writeSnapshot(catalog);
      encoders.finish();
    }
    connection.commit();
    connection.setAutoCommit(true);
    return new StateHeader(since, covered, estimate, rowCount, output.finish(), true);
  }

  private void writeSnapshot(Catalog catalog) throws SQLException, InterruptedException {
    for (Table table : catalog.getTables()) {
      writeTable(table.shape());
    }
    writeQuery(
        StateRole.SUPERSEDED_LOSER,
        "SELECT "
            + StoredChanges.LOSER_RECORD
            + " FROM rowship.conflict_entry t WHERE NOT is_head");
    writeBlock();
  }

  private void writeTable(Shape shape) throws SQLException, InterruptedException {
    String forkedKeys = FORKED_KEYS.formatted(shape.tableId());
    boolean hasForks = writeForkedRows(shape, forkedKeys);
    String isNotForked =
        hasForks ? " AND NOT EXISTS (SELECT FROM " + forkedKeys + " f WHERE f.key = %s)" : "";
    CopyReader rows =
        new CopyReader(
            connection,
            "SELECT "
                + RowCopy.getSelectList(shape)
                + " FROM "
                + shape.tableName()
                + " t WHERE "
                + StoredChanges.getUnknownCondition(since, "t._origin", "t._origin_counter")
                + isNotForked.formatted(shape.getKeyImage("t"))
                + getOrderClause(shape));
    for (ByteBuffer row = rows.readRow(); row != null; row = rows.readRow()) {
      writeChange(StateRole.HEAD.assignTo(RowCopy.decodeRow(shape, row)));
    }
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

  /**
   * In key order, the receiver's index probes are sequential, and so are its heap accesses if keys
   * ascend over time. Only a state with a sample gains from that, and a limit on temporary files
   * could make its sort fail.
   */
  private String getOrderClause(Shape shape) throws SQLException {
    return estimate.sample().isEmpty()
            || Sql.queryBoolean(connection, "SELECT current_setting('temp_file_limit') <> '-1'")
        ? ""
        : shape.keyColumns().stream()
            .map(column -> "t." + column.getQuotedName())
            .collect(Collectors.joining(", ", " ORDER BY ", ""));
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

  private void writeChange(Change change) throws SQLException, InterruptedException {
    block.add(change);
    rowCount++;
    blockBytes += change.getByteCount();
    if (blockBytes > BlockCodec.TARGET_BYTES) {
      writeBlock();
    }
  }

  private void writeBlock() throws SQLException, InterruptedException {
    if (!block.isEmpty()) {
      List<Change> changes = block;
      long rowTotal = rowCount;
      encoders.submit(
          blockBytes,
          turn -> {
            byte[] encoded = BlockCodec.encode(changes);
            turn.await();
            output.writeBlock(encoded);
            reportProgress(rowTotal);
          });
      block = new ArrayList<>();
      blockBytes = 0;
    }
  }

  private void reportProgress(long rowTotal) {
    Parcel prefix = output.getLoggedPrefix();
    if (prefix.partCount() >= reportedPartCount + PARTS_PER_REPORT) {
      reportedPartCount = prefix.partCount();
      progress.accept(new StateHeader(since, covered, estimate, rowTotal, prefix, false));
    }
  }
}
