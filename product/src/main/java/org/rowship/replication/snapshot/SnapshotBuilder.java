package org.rowship.replication.snapshot;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.SnapshotEstimate;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.CopyReader;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.Pipeline;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.log.ChunkWriter;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.RowCopy;
import org.rowship.storage.store.RowPartitioner;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.StoredChanges;
import org.rowship.storage.store.TombstoneStore;
import org.rowship.storage.store.VisibleVersionVector;

/**
 * Writes one snapshot to a chunked payload: each row that has a loser or a missing base, each other
 * row or tombstone that the receiver does not know, and the superseded losers.
 */
final class SnapshotBuilder {
  private static final int FORKED_PAGE_SIZE = 500;
  private static final int CHUNKS_PER_REPORT = 16;

  private static final String FORKED_KEYS =
      "(SELECT key FROM rowship.conflict_entry WHERE table_id = %1$s AND is_head UNION SELECT key FROM rowship.missing_base WHERE table_id = %1$s)";

  private final Connection connection;
  private final ChunkWriter output;
  private final VersionVector since;
  private final Consumer<SnapshotHeader> progress;
  private final Pipeline encoders = new Pipeline("state-encoder");
  private VersionVector covered = VersionVector.EMPTY;
  private SnapshotEstimate estimate = SnapshotEstimate.EMPTY;
  private List<Change> block = new ArrayList<>();
  private long blockBytes;
  private long rowCount;
  private int reportedChunkCount;

  SnapshotBuilder(
      Connection connection,
      ChunkWriter output,
      VersionVector since,
      Consumer<SnapshotHeader> progress) {
    this.connection = connection;
    this.output = output;
    this.since = since;
    this.progress = progress;
  }

  SnapshotHeader build() throws SQLException, InterruptedException {
    covered = VisibleVersionVector.beginSnapshot(connection);
    Catalog catalog = CatalogReader.readCatalog(connection);
    estimate = SnapshotSampler.estimateSnapshot(connection, catalog, since);
    progress.accept(
        new SnapshotHeader(since, covered, estimate, 0, output.getLoggedPrefix(), false));
    try (encoders) {
      writeSnapshot(catalog);
      encoders.finish();
    }
    connection.commit();
    connection.setAutoCommit(true);
    return new SnapshotHeader(since, covered, estimate, rowCount, output.finish(), true);
  }

  private void writeSnapshot(Catalog catalog) throws SQLException, InterruptedException {
    for (Table table : catalog.getTables()) {
      writeTable(table.schemaVersion());
    }
    writeQuery(
        SnapshotRole.SUPERSEDED_LOSER,
        "SELECT "
            + StoredChanges.LOSER_RECORD
            + " FROM rowship.conflict_entry t WHERE NOT is_head");
    writeBlock();
  }

  private void writeTable(SchemaVersion schemaVersion) throws SQLException, InterruptedException {
    String forkedKeys = FORKED_KEYS.formatted(schemaVersion.tableId());
    boolean hasForks = writeForkedRows(schemaVersion, forkedKeys);
    String isNotForked =
        hasForks ? " AND NOT EXISTS (SELECT FROM " + forkedKeys + " f WHERE f.key = %s)" : "";
    CopyReader rows =
        new CopyReader(
            connection,
            "SELECT "
                + RowCopy.getSelectList(schemaVersion)
                + " FROM "
                + schemaVersion.tableName()
                + " t WHERE "
                + StoredChanges.getUnknownCondition(since, "t._origin", "t._origin_counter")
                + isNotForked.formatted(schemaVersion.getKeyImage("t"))
                + getOrderClause(schemaVersion));
    for (ByteBuffer row = rows.readRow(); row != null; row = rows.readRow()) {
      writeChange(SnapshotRole.HEAD.assignTo(RowCopy.decodeRow(schemaVersion, row)));
    }
    writeQuery(
        SnapshotRole.HEAD,
        "SELECT "
            + StoredChanges.getTombstoneRecord(schemaVersion)
            + " FROM "
            + new TombstoneTable(schemaVersion).getSubquery()
            + " t WHERE "
            + StoredChanges.getUnknownCondition(since, "t.origin", "t.counter")
            + isNotForked.formatted("t.key"));
  }

  /**
   * In key order, the receiver's index probes are sequential, and so are its heap accesses if keys
   * ascend over time. Only a state with a sample gains from that, and a limit on temporary files
   * could make its sort fail.
   */
  private String getOrderClause(SchemaVersion schemaVersion) throws SQLException {
    return estimate.sample().isEmpty()
            || Sql.queryBoolean(connection, "SELECT current_setting('temp_file_limit') <> '-1'")
        ? ""
        : schemaVersion.keyColumns().stream()
            .map(column -> "t." + column.getQuotedName())
            .collect(Collectors.joining(", ", " ORDER BY ", ""));
  }

  /** Returns whether there were any. */
  private boolean writeForkedRows(SchemaVersion schemaVersion, String forkedKeys)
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
                      new RowKey(schemaVersion.tableId(), row.getBytes(1)),
                      schemaVersion.id(),
                      ChangeId.NONE,
                      0));
      if (keys.isEmpty()) {
        Sql.execute(connection, "CLOSE forked");
        return rowCount > previousRowCount;
      }
      for (List<Change> group : RowPartitioner.partitionChanges(connection, schemaVersion, keys)) {
        writeForkedGroup(schemaVersion, group);
      }
    }
  }

  private void writeForkedGroup(SchemaVersion schemaVersion, List<Change> keys)
      throws SQLException, InterruptedException {
    ConflictStore conflicts = new ConflictStore(connection);
    List<Change> changes =
        new ArrayList<>(new RowStore(connection, schemaVersion).readRows(keys, false));
    changes.addAll(new TombstoneStore(connection, schemaVersion).readTombstones(keys));
    conflicts.readHeads(keys).forEach(loser -> changes.add(loser.change()));
    conflicts
        .readMissingBases(keys)
        .forEach(base -> changes.add(SnapshotRole.MISSING_BASE.assignTo(base)));
    changes.sort(Comparator.comparing(change -> change.key().image(), java.util.Arrays::compare));
    for (Change change : changes) {
      writeChange(change);
    }
  }

  private void writeQuery(SnapshotRole role, String query)
      throws SQLException, InterruptedException {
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
    ChunkedPayload prefix = output.getLoggedPrefix();
    if (prefix.chunkCount() >= reportedChunkCount + CHUNKS_PER_REPORT) {
      reportedChunkCount = prefix.chunkCount();
      progress.accept(new SnapshotHeader(since, covered, estimate, rowTotal, prefix, false));
    }
  }
}
