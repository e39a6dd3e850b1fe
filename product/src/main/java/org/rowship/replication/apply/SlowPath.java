package org.rowship.replication.apply;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.conflict.Loser;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.version.ChangeId;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.ReadLimit;
import org.rowship.storage.store.RowPartitioner;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.TombstoneStore;

/** Locks rows, reads their heads, lets the caller merge into them, and stores the result. */
public final class SlowPath {
  private SlowPath() {}

  /** Changes the heads of one locked row. */
  @FunctionalInterface
  public interface Merger {
    void merge(RowKey key, RowHeads heads, Predicate<ChangeId> isKnown);
  }

  /** Reads the stored losers that a merge can affect, without their values. */
  @FunctionalInterface
  private interface LoserReader {
    List<Loser> readLosers(ConflictStore store, List<Change> keys, List<Change> missingBases)
        throws SQLException;
  }

  /**
   * Merges the rows with the keys of {@code changes}, which are distinct. {@code merger} sees each
   * stored loser, without its values.
   */
  public static void mergeRows(ApplyTransaction transaction, List<Change> changes, Merger merger)
      throws SQLException {
    mergeRows(
        transaction, changes, (store, keys, missingBases) -> store.readHeadStamps(keys), merger);
  }

  /**
   * Applies the changes that {@code newChanges} returns for each key of {@code changes}. A new
   * change never promotes a loser, so the cost is independent of the number of conflicts of its
   * row.
   */
  static void applyChanges(
      ApplyTransaction transaction, List<Change> changes, Function<RowKey, List<Change>> newChanges)
      throws SQLException {
    mergeRows(
        transaction,
        changes,
        (store, keys, missingBases) ->
            store.readAffectedStamps(
                keys.stream().flatMap(key -> newChanges.apply(key.key()).stream()).toList(),
                missingBases),
        (key, heads, isKnown) ->
            newChanges.apply(key).forEach(change -> heads.applyChange(change, isKnown)));
  }

  private static void mergeRows(
      ApplyTransaction transaction, List<Change> changes, LoserReader losers, Merger merger)
      throws SQLException {
    for (List<Change> tableChanges : Change.groupByTable(changes)) {
      SchemaVersion schemaVersion =
          transaction.getCatalog().getTable(tableChanges.get(0).key().tableId()).schemaVersion();
      if (!tryMerge(
          transaction,
          schemaVersion,
          tableChanges,
          losers,
          merger,
          ReadLimit.createForKeys(tableChanges.size()))) {
        for (List<Change> group :
            RowPartitioner.partitionByRowSize(
                transaction.getConnection(), schemaVersion, tableChanges)) {
          tryMerge(transaction, schemaVersion, group, losers, merger, ReadLimit.createUnlimited());
        }
      }
    }
  }

  /** Returns false, with nothing merged, if the stored rows exceed {@code limit}. */
  private static boolean tryMerge(
      ApplyTransaction transaction,
      SchemaVersion schemaVersion,
      List<Change> changes,
      LoserReader losers,
      Merger merger,
      ReadLimit limit)
      throws SQLException {
    Map<RowKey, StoredRow> rows = new HashMap<>(changes.size() * 2);
    changes.forEach(change -> rows.put(change.key(), new StoredRow()));
    lockWinners(transaction, schemaVersion, changes, rows, limit);
    if (limit.isExceeded()) {
      return false;
    }
    ConflictStore conflicts = new ConflictStore(transaction.getConnection());
    List<Change> missingBases = conflicts.readMissingBases(changes);
    missingBases.forEach(base -> requireNonNull(rows.get(base.key())).missingBases.add(base));
    losers
        .readLosers(conflicts, changes, missingBases)
        .forEach(loser -> requireNonNull(rows.get(loser.change().key())).losers.add(loser));
    Predicate<ChangeId> isKnown = transaction.getKnownChanges();
    MergeWriter writer = new MergeWriter(transaction);
    for (Change change : changes) {
      StoredRow row = requireNonNull(rows.get(change.key()));
      RowHeads heads = row.toHeads();
      merger.merge(change.key(), heads, isKnown);
      writer.addRow(row, heads);
    }
    writer.write(schemaVersion);
    return true;
  }

  /**
   * A key without a row is locked through its tombstone entry, as the capture trigger does. A local
   * insert can commit just before that lock is granted, so the table is read again after it.
   */
  private static void lockWinners(
      ApplyTransaction transaction,
      SchemaVersion schemaVersion,
      List<Change> changes,
      Map<RowKey, StoredRow> rows,
      ReadLimit limit)
      throws SQLException {
    RowStore table = new RowStore(transaction.getConnection(), schemaVersion);
    TombstoneStore tombstones = new TombstoneStore(transaction.getConnection(), schemaVersion);
    List<Change> live = table.readRows(changes, true, limit);
    setWinners(live, rows);
    if (limit.isExceeded() || live.size() == changes.size()) {
      return;
    }
    List<Change> absent = FastPath.excludeKeys(changes, live);
    tombstones.lockKeys(absent);
    tombstones
        .readTombstones(absent)
        .forEach(winner -> requireNonNull(rows.get(winner.key())).winner = winner);
    setWinners(table.readRows(absent, true, limit), rows);
  }

  private static void setWinners(List<Change> live, Map<RowKey, StoredRow> rows) {
    for (Change winner : live) {
      StoredRow row = requireNonNull(rows.get(winner.key()));
      row.winner = winner;
      row.isInTable = true;
    }
  }
}
