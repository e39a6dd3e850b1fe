package org.rowship.replication.apply;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowEdit;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.RetryException;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.WriteTraits;
import org.rowship.storage.store.CommitLock;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.TombstoneStore;
import org.rowship.storage.store.UniqueColumns;

/**
 * Writes each change of the tables that have a replica trigger, in order. A trigger's effect cannot
 * be undone, so the rows are first locked and compared with their bases, beside earlier batches.
 * Each run of consecutive changes of one table with distinct keys is one statement. The first run
 * is written beside earlier batches too, and only its AFTER triggers wait for their commits. A
 * change of a row that did not match goes through the {@link SlowPath} alone.
 */
final class ObservedWriter {
  private static final Set<RowStore.Operation> UPDATES =
      Set.of(RowStore.Operation.UPDATE, RowStore.Operation.UPDATE_UNIQUE);

  private final ApplyTransaction transaction;

  /** The locked keys whose changes continue the stored version. */
  private final Set<RowKey> matchedKeys = new HashSet<>();

  /** The unique columns of each such key that has a row after the changes so far. */
  private final Map<RowKey, ByteBuffer> uniqueImages = new HashMap<>();

  private final Map<Integer, UniqueColumns> uniqueColumnsByTableId = new HashMap<>();

  private final List<Change> run = new ArrayList<>();
  private final Set<RowKey> runKeys = new HashSet<>();
  private final Set<RowStore.Operation> runOperations = EnumSet.noneOf(RowStore.Operation.class);

  private final List<Change> changes;
  private final TriggerCheck triggerCheck;
  private int nextIndex;

  ObservedWriter(ApplyTransaction transaction, List<Change> changes) {
    this.transaction = transaction;
    this.changes = changes;
    triggerCheck = new TriggerCheck(transaction, changes);
  }

  /**
   * Locks the keys of {@code edits}, and gives them their final tombstones, which no trigger sees.
   */
  void lockRows(List<RowEdit> edits) throws SQLException {
    if (edits.isEmpty() || transaction.getChecks().isEvicting()) {
      return;
    }
    List<Change> netChanges =
        edits.stream()
            .filter(RowEdit::isChain)
            .map(edit -> edit.getLast().withBase(edit.getBase()))
            .toList();
    for (Map.Entry<SchemaVersion, List<Change>> group :
        transaction.groupBySchemaVersion(netChanges).entrySet()) {
      lockGroup(group.getKey(), transaction.sortByKey(group.getValue()));
    }
  }

  /**
   * Writes the first run, as far as its rows are locked, before the holder of {@code lock} commits.
   */
  void writeAhead(CommitLock lock) throws SQLException {
    if (!changes.isEmpty() && !getWriteTraits(changes.get(0)).hasEarlyTrigger()) {
      writeRun(lock);
    }
  }

  /** Writes the remaining changes, once {@link #lockRows} was given all their edits. */
  void writeRemaining() throws SQLException {
    while (nextIndex < changes.size()) {
      Change change = changes.get(nextIndex);
      if (matchedKeys.contains(change.key())) {
        writeRun(null);
      } else {
        transaction.setSequencePosition(change);
        SlowPath.applyChanges(transaction, List.of(change), key -> List.of(change));
        TriggerCheck.checkUnmodified(transaction, List.of(change));
        nextIndex++;
      }
    }
    triggerCheck.finish();
  }

  private void lockGroup(SchemaVersion schemaVersion, List<Change> netChanges) throws SQLException {
    RowStore rows = transaction.getRowStore(schemaVersion);
    TombstoneStore tombstones = transaction.getTombstoneStore(schemaVersion);
    uniqueColumnsByTableId.put(
        schemaVersion.tableId(),
        UniqueColumns.of(transaction.getCatalog().getTable(schemaVersion.tableId())));
    Map<RowKey, RowStore.LockedRow> locked =
        rows.lockRows(
            netChanges.stream().filter(change -> !change.base().equals(ChangeId.NONE)).toList());
    List<Change> absent =
        netChanges.stream().filter(change -> !locked.containsKey(change.key())).toList();
    tombstones.lockKeys(absent);
    // A local insert can commit just before the key lock is granted.
    locked.putAll(rows.lockRows(absent));
    Map<RowKey, ChangeId> tombstoneIds = new HashMap<>();
    tombstones
        .readTombstones(absent)
        .forEach(stored -> tombstoneIds.put(stored.key(), stored.id()));
    List<Change> matches = new ArrayList<>();
    for (Change change : netChanges) {
      RowKey key = change.key();
      RowStore.LockedRow row = locked.get(key);
      if (change
          .base()
          .equals(row == null ? tombstoneIds.getOrDefault(key, ChangeId.NONE) : row.id())) {
        matchedKeys.add(key);
        matches.add(change);
        if (row != null) {
          uniqueImages.put(key, row.uniqueImage());
        }
      }
    }
    transaction.getChecks().recordWrites(matches);
    tombstones.deleteTombstones(
        matches.stream().filter(change -> tombstoneIds.containsKey(change.key())).toList());
    tombstones.writeTombstones(matches.stream().filter(Change::isDelete).toList());
  }

  /** Returns false if {@code change} must start a new run. */
  private boolean tryExtendRun(Change change) throws SQLException {
    RowKey key = change.key();
    if (!matchedKeys.contains(key) || runKeys.contains(key)) {
      return false;
    }
    ByteBuffer replaced = uniqueImages.get(key);
    ByteBuffer image =
        change.values() == null
            ? null
            : requireNonNull(uniqueColumnsByTableId.get(key.tableId()))
                .projectImage(change.values());
    if (replaced == null && image == null) {
      return true;
    }
    RowStore.Operation operation = chooseOperation(replaced, image);
    if (!run.isEmpty()
        && (change.schemaVersionId() != run.get(0).schemaVersionId()
            || !(runOperations.contains(operation) || canJoinRun(operation)))) {
      return false;
    }
    uniqueImages.compute(key, (unusedKey, unusedImage) -> image);
    run.add(change);
    runKeys.add(key);
    runOperations.add(operation);
    return true;
  }

  private static RowStore.Operation chooseOperation(
      @Nullable ByteBuffer replacedImage, @Nullable ByteBuffer newImage) {
    if (replacedImage == null || newImage == null) {
      return newImage == null ? RowStore.Operation.DELETE : RowStore.Operation.INSERT;
    }
    return newImage.equals(replacedImage)
        ? RowStore.Operation.UPDATE
        : RowStore.Operation.UPDATE_UNIQUE;
  }

  private WriteTraits getWriteTraits(Change change) throws SQLException {
    return transaction.getCatalog().getTable(change.key().tableId()).writeTraits();
  }

  /**
   * One statement has one lock mode for its updates, and a statement trigger would see its
   * operations in a fixed order.
   */
  private boolean canJoinRun(RowStore.Operation newOperation) throws SQLException {
    return (!UPDATES.contains(newOperation) || Collections.disjoint(UPDATES, runOperations))
        && !getWriteTraits(run.get(0)).hasStatementTrigger();
  }

  private void writeRun(@Nullable CommitLock awaitedLock) throws SQLException {
    while (nextIndex < changes.size() && tryExtendRun(changes.get(nextIndex))) {
      nextIndex++;
    }
    for (SchemaVersion schemaVersion : transaction.groupBySchemaVersion(run).keySet()) {
      triggerCheck.expectWrites(run.size());
      int rowCount =
          transaction
              .getRowStore(schemaVersion)
              .writeInOrder(run, runOperations, transaction.getArrivals(), awaitedLock);
      if (rowCount != run.size()) {
        throw new RetryException(
            "%s of %s changes of %s were written: a key was taken meanwhile, or a trigger skipped it"
                .formatted(rowCount, run.size(), schemaVersion.tableName()));
      }
    }
    run.clear();
    runKeys.clear();
    runOperations.clear();
  }
}
