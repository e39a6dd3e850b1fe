package org.rowship.replication.apply;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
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
import org.rowship.core.change.Change;
import org.rowship.core.change.RowEdit;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.RetryException;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.TombstoneStore;
import org.rowship.storage.store.UniqueColumns;

/**
 * Writes each change of the tables that have a replica trigger, in order. A trigger's effect cannot
 * be undone, so the rows are first locked and compared with their bases, beside earlier batches.
 * Only the writes are serial: one statement for each run of consecutive changes of one table with
 * distinct keys. A change of a row that did not match goes through the {@link SlowPath} alone.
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

  ObservedWriter(ApplyTransaction transaction) {
    this.transaction = transaction;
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

  /** Writes the changes of the edits that {@link #lockRows} was given. */
  void writeChanges(List<Change> changes) throws SQLException {
    for (Change change : changes) {
      if (!matchedKeys.contains(change.key())) {
        writeRun();
        transaction.setSequencePosition(change);
        SlowPath.applyChanges(transaction, List.of(change), key -> List.of(change));
        TriggerCheck.checkUnmodified(transaction, List.of(change));
      } else if (change.values() != null) {
        ByteBuffer image =
            requireNonNull(uniqueColumnsByTableId.get(change.key().tableId()))
                .projectImage(change.values());
        ByteBuffer replaced = uniqueImages.put(change.key(), image);
        RowStore.Operation update =
            image.equals(replaced) ? RowStore.Operation.UPDATE : RowStore.Operation.UPDATE_UNIQUE;
        extendRun(change, replaced == null ? RowStore.Operation.INSERT : update);
      } else if (uniqueImages.remove(change.key()) != null) {
        extendRun(change, RowStore.Operation.DELETE);
      }
    }
    writeRun();
    TriggerCheck.checkUnmodified(
        transaction, Lists.transform(RowEdit.groupByRow(changes), RowEdit::getLast));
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

  private void extendRun(Change change, RowStore.Operation operation) throws SQLException {
    if (!run.isEmpty()
        && (change.schemaVersionId() != run.get(0).schemaVersionId()
            || runKeys.contains(change.key())
            || (!runOperations.contains(operation) && !canJoinRun(operation)))) {
      writeRun();
    }
    run.add(change);
    runKeys.add(change.key());
    runOperations.add(operation);
  }

  /**
   * One statement has one lock mode for its updates, and a statement trigger would see its
   * operations in a fixed order.
   */
  private boolean canJoinRun(RowStore.Operation newOperation) throws SQLException {
    return (!UPDATES.contains(newOperation) || Collections.disjoint(UPDATES, runOperations))
        && !transaction
            .getCatalog()
            .getTable(run.get(0).key().tableId())
            .writeTraits()
            .hasStatementTrigger();
  }

  private void writeRun() throws SQLException {
    for (SchemaVersion schemaVersion : transaction.groupBySchemaVersion(run).keySet()) {
      int rowCount =
          transaction
              .getRowStore(schemaVersion)
              .writeInOrder(run, runOperations, transaction.getArrivals());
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
