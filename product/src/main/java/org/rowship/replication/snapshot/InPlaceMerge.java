package org.rowship.replication.snapshot;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.segment.SnapshotRole;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.replication.apply.ApplyTransaction;
import org.rowship.replication.apply.ChunkPipeline;
import org.rowship.replication.apply.FastPath;
import org.rowship.replication.apply.SlowPath;
import org.rowship.replication.apply.TriggerCheck;
import org.rowship.replication.constraint.TransactionChecks;
import org.rowship.replication.exchange.ExchangeSource;
import org.rowship.replication.exchange.FirstCopyShadows;
import org.rowship.replication.exchange.TableExchange;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.ComparisonRequests;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.RowStore;

/** Merges a snapshot into the live tables, in one transaction and in bounded memory. */
final class InPlaceMerge {
  private final ExchangeSource source;

  /** The changes that the sender has certainly had, so that its rows succeed them. */
  private VersionVector covered;

  private boolean isEmpty;
  private final ForkedKeys forkedKeys = new ForkedKeys();

  private final @Nullable FirstCopyShadows shadows;

  private final CollisionLocks locks;

  InPlaceMerge(ExchangeSource source, boolean mayUseShadows, CollisionLocks locks) {
    this.locks = locks;
    shadows = mayUseShadows ? new FirstCopyShadows() : null;
    this.source = source;
    covered = source.covered();
    isEmpty = source.isFirstCopy();
  }

  void mergeSnapshot(ApplyTransaction transaction, TableExchange.BatchSource reader)
      throws SQLException, InterruptedException {
    locks.startAttempt(transaction);
    covered =
        covered.subtract(
            ComparisonRequests.readRepairedChanges(transaction.getConnection(), source.peerId()));
    forkedKeys.load(transaction.getConnection());
    isEmpty = isEmpty && !hasTombstones(transaction.getConnection(), transaction.getCatalog());
    Predicate<ChangeId> isApplied = transaction.getKnownChanges();
    try (ChunkPipeline pipeline = new ChunkPipeline(transaction)) {
      for (List<Change> batch = reader.readBatch(); !batch.isEmpty(); batch = reader.readBatch()) {
        List<Change> chunk = transaction.getCatalog().upgradeChanges(batch);
        List<Change> edits =
            SnapshotRole.removeMissingBases(batch).stream()
                .filter(change -> !source.mayLackValues(change))
                .toList();
        pipeline.submit(
            Change.sumByteCounts(chunk),
            step -> {
              step.saveLateValues(edits);
              mergeChunk(step, chunk, isApplied);
            });
      }
      pipeline.finish();
    }
    if (shadows != null) {
      shadows.exchangeTables(transaction.getConnection());
    }
  }

  /** Before its first copy, an office has only those of rows that were set aside. */
  static boolean hasTombstones(Connection connection, Catalog catalog) throws SQLException {
    for (Table table : catalog.getTables()) {
      String name = new TombstoneTable(table.schemaVersion()).getName();
      if (Sql.queryBoolean(connection, "SELECT EXISTS (TABLE " + name + ")")) {
        return true;
      }
    }
    return false;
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
    if (isEmpty && shadows != null) {
      moveToShadows(transaction, shadows, rows);
    }
    // After a collision, the checks write each chunk twice, so they get only the rows that can
    // collide.
    TransactionChecks checks = transaction.getChecks();
    Map<Boolean, List<List<Change>>> rowsByCanCollide =
        rows.values().stream()
            .collect(
                Collectors.partitioningBy(
                    row -> checks.dependsOnRowOrder(row.get(0).key().tableId())));
    TransactionChecks.Step<List<Change>> step =
        subset -> {
          // A first copy has no writers.
          if (checks.isEvicting() && !source.isFirstCopy()) {
            locks.recordCollisions(Lists.transform(subset, row -> row.get(0).key().tableId()));
          }
          mergeRows(transaction, subset, rows, isApplied);
        };
    step.apply(requireNonNull(rowsByCanCollide.get(false)));
    checks.applyBisecting(
        requireNonNull(rowsByCanCollide.get(true)), row -> row.get(0).key(), step);
    locks.lockTables(transaction);
    for (Map.Entry<SchemaVersion, List<Change>> group :
        transaction.groupBySchemaVersion(superseded).entrySet()) {
      new ConflictStore(transaction.getConnection())
          .insertSuperseded(group.getKey(), group.getValue());
    }
  }

  /** Removes from {@code rows} those that it has written. */
  private void moveToShadows(
      ApplyTransaction transaction, FirstCopyShadows shadows, Map<RowKey, List<Change>> rows)
      throws SQLException {
    List<Change> singleHeads =
        rows.values().stream()
            .filter(row -> row.size() == 1 && !row.get(0).isDelete())
            .map(row -> row.get(0))
            .toList();
    for (List<Change> group : transaction.groupBySchemaVersion(singleHeads).values()) {
      Table table = transaction.getCatalog().getTable(group.get(0).key().tableId());
      SchemaVersion shadow = shadows.findShadow(transaction.getConnection(), table, group.size());
      if (shadow != null) {
        transaction.getChecks().recordWrites(group);
        new RowStore(transaction.getConnection(), shadow).appendRows(group, source::getArrival);
        group.forEach(head -> rows.remove(head.key()));
      }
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
        isEmpty
            ? FastPath.appendRows(transaction, singleHeads)
            // A head has no base, so those that replaced nothing are tried as inserts.
            : FastPath.writeChanges(
                transaction, FastPath.replaceRows(transaction, singleHeads, covered)));
    SlowPath.mergeRows(
        transaction,
        merges,
        (key, heads, isKnown) ->
            heads.mergeSnapshot(
                SnapshotRole.toHeads(requireNonNull(rows.get(key))), covered::contains, isKnown));
    TriggerCheck.checkUnmodified(transaction, observed);
  }
}
