package org.rowship.transfer;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.rowship.apply.ApplyJob;
import org.rowship.apply.ApplyTransaction;
import org.rowship.apply.ChunkPipeline;
import org.rowship.apply.FastPath;
import org.rowship.apply.SlowPath;
import org.rowship.apply.TriggerCheck;
import org.rowship.catalog.Shape;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.knowledge.ChangeId;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.database.Sql;
import org.rowship.log.KnowledgeStore;
import org.rowship.log.ParcelReader;
import org.rowship.log.SegmentLog;
import org.rowship.migration.PendingMigrations;
import org.rowship.store.Arrival;
import org.rowship.store.ConflictStore;

/** Merges a received state into the tables, in one transaction and in bounded memory. */
final class StateMerge implements ApplyJob {
  /** Follows DDL that does not affect apply, in the same transaction. */
  static final String KEEP_CATALOG_VERSION =
      "DELETE FROM rowship.catalog_change WHERE xmin = pg_current_xact_id()::xid";

  private static final int OMITTED_PAGE_SIZE = 1000;

  private final IncomingState state;
  private final Knowledge covered;
  private final SegmentLog log;
  private final Arrival arrival;
  private final boolean isFirstCopy;
  private final ForkedKeys forkedKeys = new ForkedKeys();
  private Knowledge floorAddition = Knowledge.EMPTY;
  private volatile long mergedRowCount;

  StateMerge(IncomingState state, int peerId, SegmentLog log, boolean isFirstCopy) {
    this.state = state;
    covered = state.getHeader().covered();
    this.log = log;
    this.isFirstCopy = isFirstCopy;
    arrival = new Arrival(peerId, 0);
  }

  long getMergedRowCount() {
    return mergedRowCount;
  }

  /** Returns what the committed merge added to the floor. */
  Knowledge getFloorAddition() {
    return floorAddition;
  }

  @Override
  public Knowledge getKnowledge() {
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
    long parcelId = state.getHeader().parcel().id();
    mergeChunks(transaction, new ParcelReader(log.getStore(), parcelId, state::awaitPart), pending);
    mergeOmittedRows(transaction);
    if (isFirstCopy) {
      indexes.createIndexes(connection);
      Sql.execute(connection, KEEP_CATALOG_VERSION);
      KeyCounter.raiseAboveStoredKeys(connection, transaction.getCatalog());
    }
    floorAddition = covered.subtract(log.getLogged());
    KnowledgeStore.FLOOR.append(connection, floorAddition);
    Sql.update(connection, "DELETE FROM rowship.part WHERE parcel_id = ?", parcelId);
    // The log cannot replay this transaction, so its commit is flushed.
    Sql.execute(
        connection,
        "UPDATE rowship.local_state SET has_rows = true WHERE NOT has_rows; SET LOCAL synchronous_commit = on");
  }

  private void mergeChunks(
      ApplyTransaction transaction, ParcelReader reader, PendingMigrations pending)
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
      (StateRole.of(change) == StateRole.SUPERSEDED_LOSER
              ? superseded
              : rows.computeIfAbsent(change.key(), key -> new ArrayList<>(1)))
          .add(change);
    }
    transaction
        .getChecks()
        .applyBisecting(
            List.copyOf(rows.values()),
            row -> row.get(0).key(),
            part -> mergeRows(transaction, part, rows, isApplied));
    for (Map.Entry<Shape, List<Change>> group : transaction.groupByShape(superseded).entrySet()) {
      new ConflictStore(transaction.getConnection())
          .insertEntries(group.getKey(), group.getValue(), false, true);
    }
  }

  private void mergeRows(
      ApplyTransaction transaction,
      List<List<Change>> part,
      Map<RowKey, List<Change>> rows,
      Predicate<ChangeId> isApplied)
      throws SQLException {
    // A single new head replaces a single head that the sender knows, so that row need not be read.
    List<Change> singleHeads = new ArrayList<>();
    List<Change> merges = new ArrayList<>();
    List<Change> observed = new ArrayList<>();
    for (List<Change> row : part) {
      Change head = row.get(0);
      // The slow path detects a trigger that skips a row.
      boolean isObserved =
          transaction.getCatalog().getTable(head.key().tableId()).observesEachChange();
      if (isObserved) {
        row.stream()
            .filter(change -> StateRole.of(change) == StateRole.HEAD && !change.isDelete())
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
            heads.mergeState(toHeads(requireNonNull(rows.get(key))), covered::contains, isKnown));
    TriggerCheck.checkUnmodified(transaction, observed);
  }

  private static RowHeads toHeads(List<Change> row) {
    List<Change> heads = new ArrayList<>();
    Map<ChangeId, Long> missingBases = new HashMap<>();
    for (Change change : row) {
      if (StateRole.of(change) == StateRole.HEAD) {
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
    SlowPath.Merger merger = (key, heads, isKnown) -> heads.mergeOmittedState(covered::contains);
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
                    key, transaction.getCatalog().getTable(key.tableId()).shape().id(), id, 0));
          }
          if (page.size() == OMITTED_PAGE_SIZE) {
            SlowPath.mergeRows(transaction, List.copyOf(page.values()), merger);
            page.clear();
          }
        });
    SlowPath.mergeRows(transaction, List.copyOf(page.values()), merger);
  }
}
