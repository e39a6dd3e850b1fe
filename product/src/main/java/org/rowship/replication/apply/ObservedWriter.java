package org.rowship.replication.apply;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowEdit;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;
import org.rowship.storage.catalog.InternalWrite;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.store.CommitLock;
import org.rowship.storage.store.QueuedUpdates;
import org.rowship.storage.store.RowLoop;
import org.rowship.storage.store.RowRun;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.RowWrite;
import org.rowship.storage.store.TombstoneStore;
import org.rowship.storage.store.UniqueColumns;

/**
 * Writes each change of the tables that have a replica trigger, in order. A trigger's effect cannot
 * be undone, so the rows are first locked and compared with their bases, beside earlier batches.
 * Each {@link RowRun} is one statement. The first run is written beside earlier batches too, and
 * only its AFTER triggers wait for their commits. Many short runs share a {@link RowLoop}. A change
 * of a row that did not match goes through the {@link SlowPath} alone, and changes that evict rows
 * in runs.
 */
final class ObservedWriter {
  /** Planning a {@link RowLoop} takes as long as starting this many runs. */
  private static final int LOOP_COST_IN_RUNS = 8;

  /** A shorter run is slower than its changes in a {@link RowLoop}. */
  private static final int BREAK_EVEN_RUN_LENGTH = 16;

  private final ApplyTransaction transaction;

  /** The locked keys whose changes continue the stored version. */
  private final Set<RowKey> matchedKeys = new HashSet<>();

  /** The unique columns of each such key that has a row after the changes so far. */
  private final Map<RowKey, ByteBuffer> uniqueImages = new HashMap<>();

  /** The stamp of each such row. Stored ones are read only for tables that may get a transfer. */
  private final Map<RowKey, Stamp> stamps = new HashMap<>();

  private final Map<Integer, UniqueColumns> uniqueColumnsByTableId = new HashMap<>();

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
            .filter(edit -> edit.isChain() && !matchedKeys.contains(edit.getKey()))
            .map(edit -> edit.getLast().withBase(edit.getBase()))
            .toList();
    for (Map.Entry<SchemaVersion, List<Change>> group :
        transaction.groupBySchemaVersion(netChanges).entrySet()) {
      lockGroup(group.getKey(), transaction.sortByKey(group.getValue()));
    }
  }

  /** Returns whether all changes of {@code edit} can be {@link QueuedUpdates}. */
  boolean canQueue(RowEdit edit) throws SQLException {
    if (!edit.isChain() || edit.getBase().equals(ChangeId.NONE) || edit.getLast().isDelete()) {
      return false;
    }
    ByteBuffer uniqueImage = projectUniqueImage(edit.getLast());
    for (Change change : edit.getChanges()) {
      if (!canQueueUpdate(change, uniqueImage)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Writes the first run before the holder of {@code lock} commits. It has the changes of the
   * locked rows, and with {@code queuesUpdates} their repeated updates.
   *
   * @param sharedEdits edits that it {@link #canQueue}, whose rows are not locked
   */
  void writeAhead(CommitLock lock, boolean queuesUpdates, List<RowEdit> sharedEdits)
      throws SQLException {
    Map<RowKey, RowEdit> sharedByKey = Maps.uniqueIndex(sharedEdits, RowEdit::getKey);
    List<Change> sharedChanges = new ArrayList<>();
    RowRun run = new RowRun();
    for (; nextIndex < changes.size(); nextIndex++) {
      Change change = changes.get(nextIndex);
      RowEdit shared = matchedKeys.contains(change.key()) ? null : sharedByKey.get(change.key());
      if (getTable(change).writeTraits().hasEarlyTrigger()) {
        break;
      } else if (shared != null && tryQueueUpdate(run, change)) {
        // The update fails the statement unless it matches, and locks the row if it does.
        matchedKeys.add(change.key());
        uniqueImages.put(change.key(), projectUniqueImage(change));
        sharedChanges.add(shared.getLast().withBase(shared.getBase()));
      } else if (!hasNextMatch(false)
          || !(tryExtendRun(run, change)
              || (queuesUpdates
                  && canQueueUpdate(change, uniqueImages.get(change.key()))
                  && tryQueueUpdate(run, change)))) {
        break;
      }
    }
    transaction.getChecks().recordWrites(sharedChanges);
    triggerCheck.expectWrites(run.getWrites().size());
    run.executeWrites(transaction.getConnection(), transaction.getArrivals(), lock);
  }

  /** Writes the remaining changes, once {@link #lockRows} was given all their edits. */
  void writeRemaining() throws SQLException {
    while (nextIndex < changes.size()) {
      if (hasNextMatch(false)) {
        writeMatchedChanges(false);
      } else if (hasNextMatch(true)) {
        InternalWrite.STAMP.runMarked(transaction.getConnection(), () -> writeMatchedChanges(true));
      } else if (transaction.getChecks().isEvicting() && !changes.get(nextIndex).isDelete()) {
        mergeEvictingRuns();
      } else {
        mergeChanges(1);
      }
    }
    triggerCheck.finishCheck();
  }

  /**
   * Merges the next inserts and updates of one table's distinct keys. The {@link SlowPath} keeps
   * the order only within one operation, so it gets each run of equal operations separately.
   */
  private void mergeEvictingRuns() throws SQLException {
    Table table = getTable(changes.get(nextIndex));
    Set<RowKey> keys = new HashSet<>();
    List<Change> candidates =
        changes.subList(nextIndex, changes.size()).stream()
            .takeWhile(
                change ->
                    change.key().tableId() == table.id()
                        && !change.isDelete()
                        && keys.add(change.key()))
            .toList();
    Map<RowKey, RowStore.LockedRow> locked =
        transaction.getRowStore(table.schemaVersion()).lockRows(candidates);
    UniqueColumns uniqueColumns = UniqueColumns.of(table);
    List<RowWrite.Operation> operations = new ArrayList<>();
    for (Change change : candidates) {
      // This throws if the change's migration has not run here.
      transaction.getCatalog().getSchemaVersion(table.id(), change.schemaVersionId());
      RowStore.LockedRow row = locked.get(change.key());
      operations.add(
          chooseOperation(
              row == null ? null : row.uniqueImage(),
              uniqueColumns.projectImage(requireNonNull(change.values()))));
    }
    int startIndex = 0;
    for (int index = 1; index <= operations.size(); index++) {
      if (index == operations.size() || operations.get(index) != operations.get(startIndex)) {
        mergeChanges(index - startIndex);
        startIndex = index;
      }
    }
  }

  /** Passes the next {@code changeCount} changes, whose keys differ, to the {@link SlowPath}. */
  private void mergeChanges(int changeCount) throws SQLException {
    List<Change> run = changes.subList(nextIndex, nextIndex + changeCount);
    transaction.setSequencePosition(run.get(0));
    SlowPath.applyChanges(transaction, run, Multimaps.index(run, Change::key)::get);
    TriggerCheck.checkUnmodified(transaction, run);
    nextIndex += changeCount;
  }

  private void lockGroup(SchemaVersion schemaVersion, List<Change> netChanges) throws SQLException {
    RowStore rows = transaction.getRowStore(schemaVersion);
    TombstoneStore tombstones = transaction.getTombstoneStore(schemaVersion);
    Map<RowKey, RowStore.LockedRow> locked =
        rows.lockRows(
            netChanges.stream().filter(change -> !change.base().equals(ChangeId.NONE)).toList());
    List<Change> absent =
        netChanges.stream().filter(change -> !locked.containsKey(change.key())).toList();
    tombstones.lockKeys(absent);
    // A local insert can commit just before the key lock is granted.
    locked.putAll(rows.lockRows(absent));
    if (changes.stream()
        .anyMatch(
            change ->
                change.key().tableId() == schemaVersion.tableId()
                    && change.stamp().mayBeTransfer())) {
      rows.readStamps(netChanges, false)
          .forEach(stored -> stamps.put(stored.key(), stored.stamp()));
    }
    Map<RowKey, ChangeId> tombstoneIds = new HashMap<>();
    tombstones.readStamps(absent).forEach(stored -> tombstoneIds.put(stored.key(), stored.id()));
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

  /** Writes the changes up to the next one whose key has not matched, or of the other kind. */
  private void writeMatchedChanges(boolean areTransfers) throws SQLException {
    List<RowRun> runs = new ArrayList<>();
    List<RowWrite> writes = new ArrayList<>();
    while (hasNextMatch(areTransfers)) {
      RowRun run = takeRun(areTransfers);
      runs.add(run);
      writes.addAll(run.getWrites());
    }
    triggerCheck.expectWrites(writes.size());
    if ((runs.size() - LOOP_COST_IN_RUNS) * BREAK_EVEN_RUN_LENGTH > writes.size()) {
      new RowLoop(writes).executeWrites(transaction.getConnection(), transaction.getArrivals());
    } else {
      for (RowRun run : runs) {
        run.executeWrites(transaction.getConnection(), transaction.getArrivals(), null);
      }
    }
  }

  private boolean hasNextMatch(boolean isTransfer) {
    return nextIndex < changes.size()
        && matchedKeys.contains(changes.get(nextIndex).key())
        && isTransfer(changes.get(nextIndex)) == isTransfer;
  }

  /** A token transfer repeats the row's values and edit time, and raises its epoch. */
  private boolean isTransfer(Change change) {
    Stamp replaced = stamps.get(change.key());
    return replaced != null
        && !change.isDelete()
        && change.stamp().mayBeTransfer()
        && change.stamp().tokenEpoch() > replaced.tokenEpoch()
        && change.stamp().editedAtMicros() == replaced.editedAtMicros();
  }

  private RowRun takeRun(boolean areTransfers) throws SQLException {
    RowRun run = new RowRun();
    while (hasNextMatch(areTransfers) && tryExtendRun(run, changes.get(nextIndex))) {
      nextIndex++;
    }
    return run;
  }

  /** Returns false if {@code change} must start a new run. */
  private boolean tryExtendRun(RowRun run, Change change) throws SQLException {
    RowKey key = change.key();
    ByteBuffer replaced = uniqueImages.get(key);
    ByteBuffer image = change.isDelete() ? null : projectUniqueImage(change);
    if ((replaced != null || image != null)
        && !run.tryAddWrite(
            new RowWrite(getTable(change), change, chooseOperation(replaced, image)))) {
      return false;
    }
    uniqueImages.compute(key, (unusedKey, unusedImage) -> image);
    stamps.compute(key, (unusedKey, unusedStamp) -> image == null ? null : change.stamp());
    return true;
  }

  /** A queued update follows the run's later writes, so it must not change a unique value. */
  private boolean canQueueUpdate(Change change, @Nullable ByteBuffer replacedUniqueImage)
      throws SQLException {
    Table table = getTable(change);
    return !change.isDelete()
        && !change.stamp().mayBeTransfer()
        && table.observesEachChange()
        && !table.writeTraits().hasEarlyTrigger()
        && !table.writeTraits().hasStatementTrigger()
        && projectUniqueImage(change).equals(replacedUniqueImage);
  }

  private boolean tryQueueUpdate(RowRun run, Change change) throws SQLException {
    boolean isAdded =
        run.tryAddWrite(new RowWrite(getTable(change), change, RowWrite.Operation.QUEUED_UPDATE));
    if (isAdded) {
      stamps.put(change.key(), change.stamp());
    }
    return isAdded;
  }

  private ByteBuffer projectUniqueImage(Change change) throws SQLException {
    Table table = getTable(change);
    // This throws if the change's migration has not run here.
    transaction.getCatalog().getSchemaVersion(table.id(), change.schemaVersionId());
    return uniqueColumnsByTableId
        .computeIfAbsent(table.id(), unused -> UniqueColumns.of(table))
        .projectImage(requireNonNull(change.values()));
  }

  private static RowWrite.Operation chooseOperation(
      @Nullable ByteBuffer replacedImage, @Nullable ByteBuffer newImage) {
    if (replacedImage == null || newImage == null) {
      return newImage == null ? RowWrite.Operation.DELETE : RowWrite.Operation.INSERT;
    }
    return newImage.equals(replacedImage)
        ? RowWrite.Operation.UPDATE
        : RowWrite.Operation.UPDATE_UNIQUE;
  }

  private Table getTable(Change change) throws SQLException {
    return transaction.getCatalog().getTable(change.key().tableId());
  }
}
