package org.rowship.replication.snapshot;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.rowship.coordination.migration.PendingMigrations;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.replication.apply.ApplyJob;
import org.rowship.replication.apply.ApplyTransaction;
import org.rowship.replication.apply.ChunkPipeline;
import org.rowship.replication.apply.FastPath;
import org.rowship.replication.apply.SlowPath;
import org.rowship.replication.apply.TriggerCheck;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.SegmentLog;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.storage.store.Arrival;
import org.rowship.storage.store.ConflictStore;

/** Merges a received state into the tables, in one transaction and in bounded memory. */
final class SnapshotMerge implements ApplyJob {
  /** Follows DDL that does not affect apply, in the same transaction. */
  static final String KEEP_CATALOG_VERSION =
      "DELETE FROM rowship.catalog_change WHERE xmin = pg_current_xact_id()::xid";

  private static final int OMITTED_PAGE_SIZE = 1000;

  private final IncomingSnapshot state;
  private final VersionVector covered;
  private final SegmentLog log;
  private final Arrival arrival;
  private final boolean isFirstCopy;
  private final ForkedKeys forkedKeys = new ForkedKeys();
  private VersionVector logStartAddition = VersionVector.EMPTY;
  private volatile long mergedRowCount;

  SnapshotMerge(IncomingSnapshot state, int peerId, SegmentLog log, boolean isFirstCopy) {
    this.state = state;
    covered = state.getHeader().covered();
    this.log = log;
    this.isFirstCopy = isFirstCopy;
    arrival = new Arrival(peerId, 0);
  }

  long getMergedRowCount() {
    return mergedRowCount;
  }

  /** Returns what the committed merge added to the log start. */
  VersionVector getLogStartAddition() {
    return logStartAddition;
  }

  @Override
  public VersionVector getVersionVector() {
    return covered;
  }

  @Override
  public Arrival getArrival(Change change) {
    return arrival;
  }

  @Override
  public void apply(ApplyTransaction transaction) throws SQLException, InterruptedException {
    Connection connection = transaction.getConnection();
    PendingMigrations pending = PendingMigrations.admitMerge(connection);
    DeferredIndexes indexes = new DeferredIndexes();
    if (isFirstCopy) {
      FirstCopyGuard.removePolicies(connection);
      indexes.dropIndexes(connection, transaction.getCatalog());
    }
    forkedKeys.load(connection);
    long payloadId = state.getHeader().chunkedPayload().id();
    mergeChunks(
        transaction, new ChunkReader(log.getStore(), payloadId, state::awaitChunk), pending);
    mergeOmittedRows(transaction);
    if (isFirstCopy) {
      indexes.createIndexes(connection);
      Sql.execute(connection, KEEP_CATALOG_VERSION);
      KeyCounter.raiseAboveStoredKeys(connection, transaction.getCatalog());
    }
    logStartAddition = covered.subtract(log.getLogged());
    VersionVectorStore.LOG_START.append(connection, logStartAddition);
    Sql.update(connection, "DELETE FROM rowship.part WHERE parcel_id = ?", payloadId);
    // The log cannot replay this transaction, so its commit is flushed.
    Sql.execute(
        connection,
        "UPDATE rowship.local_state SET has_rows = true WHERE NOT has_rows; SET LOCAL synchronous_commit = on");
  }

  private void mergeChunks(
      ApplyTransaction transaction, ChunkReader reader, PendingMigrations pending)
      throws SQLException, InterruptedException {
    Predicate<ChangeId> isApplied = transaction.getKnownChanges();
    try (ChunkPipeline pipeline = new ChunkPipeline(transaction)) {
      List<Change> chunk = new ArrayList<>();
      long chunkBytes = 0;
      mergedRowCount = 0;
      for (long rowCount = 0; reader.hasNextBlock(); ) {
        List<Change> block = pending.downgradeChanges(reader.readBlock());
        for (Change change : transaction.getCatalog().upgradeChanges(block)) {
          if (chunkBytes > ChunkPipeline.CHUNK_BYTES
              && !change.key().equals(chunk.get(chunk.size() - 1).key())) {
            List<Change> fullChunk = chunk;
            pipeline.submit(chunkBytes, step -> mergeChunk(step, fullChunk, isApplied));
            mergedRowCount = rowCount;
            chunk = new ArrayList<>();
            chunkBytes = 0;
          }
          chunk.add(change);
          chunkBytes += change.getByteCount();
          rowCount++;
        }
      }
      pipeline.finish();
      mergeChunk(transaction, chunk, isApplied);
    }
  }

  private void mergeChunk(
      ApplyTransaction transaction, List<Change> chunk, Predicate<ChangeId> isApplied)
      throws SQLException {
    Map<RowKey, List<Change>> rows = new LinkedHashMap<>(chunk.size() * 2);
    List<Change> superseded = new ArrayList<>();
    for (Change change : chunk) {
      (SnapshotRole.of(change) == SnapshotRole.SUPERSEDED_LOSER
              ? superseded
              : rows.computeIfAbsent(change.key(), key -> new ArrayList<>(1)))
          .add(change);
    }
    transaction
        .getChecks()
        .applyBisecting(
            List.copyOf(rows.values()),
            row -> row.get(0).key(),
            subset -> mergeRows(transaction, subset, rows, isApplied));
    for (Map.Entry<SchemaVersion, List<Change>> group :
        transaction.groupBySchemaVersion(superseded).entrySet()) {
      new ConflictStore(transaction.getConnection())
          .insertEntries(group.getKey(), group.getValue(), false, true);
    }
  }

  private void mergeRows(
      ApplyTransaction transaction,
      List<List<Change>> subset,
      Map<RowKey, List<Change>> rows,
      Predicate<ChangeId> isApplied)
      throws SQLException {
    // A single new head replaces a single head that the sender knows, so that row need not be read.
    List<Change> singleHeads = new ArrayList<>();
    List<Change> merges = new ArrayList<>();
    List<Change> observed = new ArrayList<>();
    for (List<Change> row : subset) {
      Change head = row.get(0);
      // The slow path detects a trigger that skips a row.
      boolean isObserved =
          transaction.getCatalog().getTable(head.key().tableId()).observesEachChange();
      if (isObserved) {
        row.stream()
            .filter(change -> SnapshotRole.of(change) == SnapshotRole.HEAD && !change.isDelete())
            .forEach(observed::add);
      }
      boolean isSingleHead =
          row.size() == 1
              && !isObserved
              && !head.isDelete()
              && !isApplied.test(head.id())
              && !forkedKeys.mightContain(head.key());
      (isSingleHead ? singleHeads : merges).add(head);
    }
    merges.addAll(
        isFirstCopy
            ? FastPath.appendRows(transaction, singleHeads)
            // A head has no base, so those that replaced nothing are tried as inserts.
            : FastPath.writeChanges(
                transaction, FastPath.replaceRows(transaction, singleHeads, covered)));
    SlowPath.mergeRows(
        transaction,
        merges,
        (key, heads, isKnown) ->
            heads.mergeSnapshot(
                toHeads(requireNonNull(rows.get(key))), covered::contains, isKnown));
    TriggerCheck.checkUnmodified(transaction, observed);
  }

  private static RowHeads toHeads(List<Change> row) {
    List<Change> heads = new ArrayList<>();
    Map<ChangeId, Long> missingBases = new HashMap<>();
    for (Change change : row) {
      if (SnapshotRole.of(change) == SnapshotRole.HEAD) {
        heads.add(change);
      } else {
        missingBases.put(change.id(), change.stamp().version());
      }
    }
    return new RowHeads(heads, missingBases);
  }

  /** A missing base that the state covers is left only on rows that the state did not contain. */
  private void mergeOmittedRows(ApplyTransaction transaction) throws SQLException {
    Map<RowKey, Change> page = new HashMap<>();
    SlowPath.Merger merger = (key, heads, isKnown) -> heads.mergeOmittedSnapshot(covered::contains);
    Sql.forEachRow(
        transaction.getConnection(),
        "SELECT table_id, key, origin, counter FROM rowship.missing_base",
        row -> {
          ChangeId id = new ChangeId(row.getLong(3), row.getLong(4));
          if (covered.contains(id)) {
            RowKey key = new RowKey(row.getInt(1), row.getBytes(2));
            page.put(
                key,
                ConflictStore.createMissingBase(
                    key,
                    transaction.getCatalog().getTable(key.tableId()).schemaVersion().id(),
                    id,
                    0));
          }
          if (page.size() == OMITTED_PAGE_SIZE) {
            SlowPath.mergeRows(transaction, List.copyOf(page.values()), merger);
            page.clear();
          }
        });
    SlowPath.mergeRows(transaction, List.copyOf(page.values()), merger);
  }
}
