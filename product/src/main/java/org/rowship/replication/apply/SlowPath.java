package org.rowship.replication.apply;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.conflict.Loser;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.AbsentBases;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.OutboxStore;
import org.rowship.storage.store.RowPartitioner;
import org.rowship.storage.store.WinnerReader;

/** Locks rows, reads their heads, lets the caller merge into them, and stores the result. */
public final class SlowPath {
  private SlowPath() {}

  /** Changes the heads of one locked row. */
  @FunctionalInterface
  public interface Merger {
    void merge(RowKey key, RowHeads heads, Predicate<ChangeId> isKnown);
  }

  private record Conflicts(List<Change> missingBases, List<Loser> losers) {}

  /** Reads the missing bases and the losers, without their values, that a merge can affect. */
  @FunctionalInterface
  private interface ConflictReader {
    Conflicts readConflicts(ConflictStore store, List<Change> keys) throws SQLException;
  }

  /**
   * Merges the rows with the keys of {@code changes}, which are distinct. {@code merger} sees each
   * stored loser, without its values.
   */
  public static void mergeRows(ApplyTransaction transaction, List<Change> changes, Merger merger)
      throws SQLException {
    if (changes.isEmpty()) {
      return;
    }
    RowPartitioner.forEachGroup(
        changes,
        new ConflictStore(transaction.getConnection()).measureHeadStamps(changes),
        group ->
            mergeRows(
                transaction,
                group,
                (store, keys) ->
                    new Conflicts(store.readMissingBases(keys), store.readHeadStamps(keys)),
                merger));
  }

  /**
   * Applies the changes that {@code newChanges} returns for each key of {@code changes}. A new
   * change never promotes a loser, so the cost is independent of the number of conflicts and
   * missing bases of its row.
   */
  static void applyChanges(
      ApplyTransaction transaction, List<Change> changes, Function<RowKey, List<Change>> newChanges)
      throws SQLException {
    // A late edit is never restored, so its valid base must be logged before it is replaced.
    Map<RowKey, List<Change>> prefixes = new HashMap<>();
    for (Change change : changes) {
      List<Change> prefix =
          RetirementCheck.findChangesBeforeLateEdit(transaction, newChanges.apply(change.key()));
      if (!prefix.isEmpty()) {
        prefixes.put(change.key(), prefix);
      }
    }
    if (prefixes.isEmpty()) {
      mergeChanges(transaction, changes, newChanges);
      return;
    }
    mergeChanges(
        transaction,
        changes.stream().filter(change -> prefixes.containsKey(change.key())).toList(),
        key -> requireNonNull(prefixes.get(key)));
    mergeChanges(
        transaction,
        changes,
        key -> {
          List<Change> chain = newChanges.apply(key);
          return chain.subList(prefixes.getOrDefault(key, List.of()).size(), chain.size());
        });
  }

  private static void mergeChanges(
      ApplyTransaction transaction, List<Change> changes, Function<RowKey, List<Change>> newChanges)
      throws SQLException {
    VersionVector.Builder committed = new VersionVector.Builder();
    Map<Integer, VersionVector.Builder> absentBasesByTableId = new HashMap<>();
    mergeRows(
        transaction,
        changes,
        (store, keys) -> {
          List<Change> lockedChanges =
              keys.stream().flatMap(key -> newChanges.apply(key.key()).stream()).toList();
          committed.add(findCommittedHere(transaction, lockedChanges));
          List<Change> bases = store.readAffectedBases(keys, lockedChanges);
          return new Conflicts(bases, store.readAffectedStamps(lockedChanges, bases));
        },
        (key, heads, isKnown) -> {
          for (Change change : newChanges.apply(key)) {
            if (!committed.getCounters(change.id().origin()).contains(change.id().counter())) {
              if (heads.lacksKnownBase(change, isKnown)) {
                absentBasesByTableId
                    .computeIfAbsent(key.tableId(), unused -> new VersionVector.Builder())
                    .add(VersionVector.of(change.base()));
              }
              heads.applyChange(change, isKnown);
            }
          }
        });
    for (Map.Entry<Integer, VersionVector.Builder> bases : absentBasesByTableId.entrySet()) {
      AbsentBases.recordBases(
          transaction.getConnection(), bases.getKey(), bases.getValue().build());
    }
  }

  /**
   * Finds the changes of a restored prepared transaction that has committed again after a neighbor
   * sent it back. Their rows must be locked. The outbox keeps them until they count as applied.
   */
  private static VersionVector findCommittedHere(ApplyTransaction transaction, List<Change> changes)
      throws SQLException {
    LongSummaryStatistics counters =
        changes.stream()
            .filter(change -> change.id().getOfficeId() == transaction.getOfficeId())
            .filter(change -> change.stamp().version() > 0)
            .mapToLong(change -> change.id().counter())
            .summaryStatistics();
    return counters.getCount() == 0
        ? VersionVector.EMPTY
        : OutboxStore.readChangeIds(
            transaction.getConnection(),
            counters.getMin() & -CounterBlocks.SIZE,
            counters.getMax());
  }

  private static void mergeRows(
      ApplyTransaction transaction, List<Change> changes, ConflictReader reader, Merger merger)
      throws SQLException {
    for (List<Change> tableChanges : Change.groupByTable(changes)) {
      SchemaVersion schemaVersion =
          transaction.getCatalog().getTable(tableChanges.get(0).key().tableId()).schemaVersion();
      new WinnerReader(transaction.getConnection(), schemaVersion)
          .forEachLockedGroup(
              tableChanges, group -> mergeGroup(transaction, schemaVersion, group, reader, merger));
    }
  }

  private static void mergeGroup(
      ApplyTransaction transaction,
      SchemaVersion schemaVersion,
      WinnerReader.Group group,
      ConflictReader reader,
      Merger merger)
      throws SQLException {
    List<Change> changes = group.keys();
    Map<RowKey, StoredRow> rows = StoredRow.indexWinners(group);
    Conflicts stored =
        reader.readConflicts(new ConflictStore(transaction.getConnection()), changes);
    stored
        .missingBases()
        .forEach(base -> requireNonNull(rows.get(base.key())).missingBases.add(base));
    stored
        .losers()
        .forEach(loser -> requireNonNull(rows.get(loser.change().key())).losers.add(loser));
    Predicate<ChangeId> isKnown = transaction.getKnownChanges();
    MergeWriter writer = new MergeWriter(transaction);
    for (Change change : changes) {
      StoredRow row = requireNonNull(rows.get(change.key()));
      RowHeads heads = row.toHeads();
      merger.merge(change.key(), heads, isKnown);
      if (heads.getHeads().isEmpty()) {
        // Only a reused change ID lets each office replace all of the other's heads. Anti-entropy
        // merges them.
        continue;
      }
      writer.addRow(row, heads);
      if (writer.getPromotedBytes() > RowPartitioner.MAX_GROUP_BYTES) {
        writer.write(schemaVersion);
        writer = new MergeWriter(transaction);
      }
    }
    writer.write(schemaVersion);
  }
}
