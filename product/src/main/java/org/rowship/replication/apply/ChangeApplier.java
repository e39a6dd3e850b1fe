package org.rowship.replication.apply;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowEdit;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.catalog.Table;

/** Applies changes that the office does not have yet, inside an open transaction. */
final class ChangeApplier {
  private ChangeApplier() {}

  /** Writes the net effect of each edit. */
  static void applyEdits(ApplyTransaction transaction, Collection<RowEdit> edits)
      throws SQLException {
    if (edits.isEmpty()) {
      return;
    }
    List<Change> netChanges = new ArrayList<>(edits.size());
    List<Change> unchained = new ArrayList<>();
    for (RowEdit edit : edits) {
      (edit.isChain() ? netChanges : unchained).add(edit.getLast().withBase(edit.getBase()));
    }
    unchained.addAll(FastPath.writeChanges(transaction, netChanges));
    if (unchained.isEmpty()) {
      return;
    }
    Map<RowKey, RowEdit> editsByKey = new HashMap<>(edits.size() * 2);
    edits.forEach(edit -> editsByKey.put(edit.getKey(), edit));
    SlowPath.applyChanges(
        transaction, unchained, key -> requireNonNull(editsByKey.get(key)).getChanges());
  }

  /** Returns the tables whose changes need {@link #applyInOrder}. */
  static Set<Integer> findOrderedTableIds(ApplyTransaction transaction) {
    Set<Integer> tableIds = new HashSet<>();
    for (Table table : transaction.getCatalog().getTables()) {
      if (table.observesEachChange() || transaction.getChecks().isOrdered(table.id())) {
        tableIds.add(table.id());
      }
    }
    return tableIds;
  }

  /**
   * Applies changes in order. Only between changes that a trigger observes are net effects used.
   */
  static void applyInOrder(ApplyTransaction transaction, List<Change> changes) throws SQLException {
    int start = 0;
    for (int index = 0; index < changes.size(); index++) {
      if (isObserved(transaction, changes.get(index))) {
        applyGroup(transaction, changes.subList(start, index));
        applyGroup(transaction, changes.subList(index, index + 1));
        TriggerCheck.checkUnmodified(transaction, List.of(changes.get(index)));
        start = index + 1;
      }
    }
    applyGroup(transaction, changes.subList(start, changes.size()));
  }

  static boolean isObserved(ApplyTransaction transaction, Change change) throws SQLException {
    return transaction.getCatalog().getTable(change.key().tableId()).observesEachChange();
  }

  private static void applyGroup(ApplyTransaction transaction, List<Change> changes)
      throws SQLException {
    transaction
        .getChecks()
        .applyBisecting(changes, Change::key, part -> applyChunk(transaction, part));
  }

  private static void applyChunk(ApplyTransaction transaction, List<Change> changes)
      throws SQLException {
    applyEdits(transaction, RowEdit.groupByRow(changes));
    Map<Long, List<Long>> countersByOrigin = new HashMap<>();
    changes.forEach(
        change ->
            countersByOrigin
                .computeIfAbsent(change.id().origin(), origin -> new ArrayList<>())
                .add(change.id().counter()));
    countersByOrigin.forEach(
        (origin, counters) ->
            transaction.addWritten(
                VersionVector.of(
                    origin,
                    CounterSet.of(counters.stream().mapToLong(Long::longValue).toArray()))));
  }
}
