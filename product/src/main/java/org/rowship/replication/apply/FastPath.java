package org.rowship.replication.apply;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.store.PartitionWriter;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.TombstoneStore;

/**
 * Writes changes whose base is the stored row, without reading it first. Such a change outranks the
 * winner that it replaces, so the row's losers and missing bases stay as they are.
 */
public final class FastPath {
  /** For fewer inserts, a savepoint costs about as much as {@code ON CONFLICT}. */
  private static final int MIN_APPENDED_ROW_COUNT = 200;

  private FastPath() {}

  /** Takes changes with distinct keys, and returns those that need the {@link SlowPath}. */
  public static List<Change> writeChanges(ApplyTransaction transaction, List<Change> changes)
      throws SQLException {
    if (changes.isEmpty() || transaction.getChecks().isEvicting()) {
      return changes;
    }
    transaction.getChecks().recordWrites(changes);
    List<Change> skipped = new ArrayList<>();
    for (Map.Entry<SchemaVersion, List<Change>> group :
        transaction.groupBySchemaVersion(changes).entrySet()) {
      writeGroup(transaction, group.getKey(), group.getValue(), skipped);
    }
    return skipped;
  }

  private static void writeGroup(
      ApplyTransaction transaction,
      SchemaVersion schemaVersion,
      List<Change> changes,
      List<Change> skipped)
      throws SQLException {
    Table table = transaction.getCatalog().getTable(schemaVersion.tableId());
    boolean canInsert = !transaction.locksNewKeys() && !table.observesEachChange();
    List<Change> deletes = new ArrayList<>();
    List<Change> updates = new ArrayList<>();
    List<Change> inserts = new ArrayList<>();
    for (Change change :
        transaction.getChecks().dependsOnRowOrder(table.id())
            ? changes
            : transaction.sortByKey(changes)) {
      if (!change.base().equals(ChangeId.NONE)) {
        (change.isDelete() ? deletes : updates).add(change);
      } else {
        (canInsert && !change.isDelete() && !table.canRaceWithFirstToken(change)
                ? inserts
                : skipped)
            .add(change);
      }
    }
    RowStore rows = transaction.getRowStore(schemaVersion);
    if (!deletes.isEmpty()) {
      List<Change> skippedDeletes =
          writeStoredRows(transaction, table, deletes, RowStore::deleteRows);
      TombstoneStore tombstones = transaction.getTombstoneStore(schemaVersion);
      List<Change> deleted = excludeKeys(deletes, skippedDeletes);
      if (!tryReserveAppend(transaction, deleted) || !tombstones.tryAppendTombstones(deleted)) {
        tombstones.writeTombstones(deleted);
      }
      skipped.addAll(skippedDeletes);
    }
    if (!updates.isEmpty()) {
      skipped.addAll(
          writeStoredRows(
              transaction,
              table,
              updates,
              (store, part) ->
                  store.forSuccessors(part).updateRows(part, transaction.getArrivals())));
    }
    if (!inserts.isEmpty()) {
      boolean isAppended =
          tryReserveAppend(transaction, inserts)
              && rows.tryAppendRows(inserts, transaction.getArrivals());
      List<Change> skippedInserts =
          isAppended ? List.of() : rows.insertRows(inserts, transaction.getArrivals());
      skipped.addAll(skippedInserts);
      skipped.addAll(
          undoInsertsOverTombstones(
              rows,
              transaction.getTombstoneStore(schemaVersion),
              excludeKeys(inserts, skippedInserts)));
    }
  }

  private static List<Change> writeStoredRows(
      ApplyTransaction transaction, Table table, List<Change> changes, PartitionWriter.Write write)
      throws SQLException {
    return PartitionWriter.isWorthwhile(table)
        ? PartitionWriter.writeRows(transaction.getConnection(), table, changes, write)
        : write.writeRows(transaction.getRowStore(table.schemaVersion()), changes);
  }

  private static boolean tryReserveAppend(ApplyTransaction transaction, List<Change> changes) {
    return changes.size() >= MIN_APPENDED_ROW_COUNT && transaction.tryReserveSavepoint();
  }

  /** Writes the rows of a first copy into empty tables, and returns those that it did not write. */
  public static List<Change> appendRows(ApplyTransaction transaction, List<Change> rows)
      throws SQLException {
    return writeRows(
        transaction,
        rows,
        (store, group) -> {
          store.appendRows(group, transaction.getArrivals());
          return List.of();
        });
  }

  /** Writes each row over a stored one that is in {@code replaced}, and returns the other rows. */
  public static List<Change> replaceRows(
      ApplyTransaction transaction, List<Change> rows, VersionVector replaced) throws SQLException {
    return writeRows(
        transaction,
        rows,
        (store, group) -> store.replaceRows(group, transaction.getArrivals(), replaced));
  }

  @FunctionalInterface
  private interface GroupWriter {
    List<Change> write(RowStore store, List<Change> group) throws SQLException;
  }

  private static List<Change> writeRows(
      ApplyTransaction transaction, List<Change> rows, GroupWriter writer) throws SQLException {
    if (transaction.getChecks().isEvicting()) {
      return rows;
    }
    transaction.getChecks().recordWrites(rows);
    List<Change> skipped = new ArrayList<>();
    for (Map.Entry<SchemaVersion, List<Change>> group :
        transaction.groupBySchemaVersion(rows).entrySet()) {
      skipped.addAll(writer.write(transaction.getRowStore(group.getKey()), group.getValue()));
    }
    return skipped;
  }

  /** An insert waits for any open delete of its key, so tombstones are certain only after it. */
  private static List<Change> undoInsertsOverTombstones(
      RowStore rows, TombstoneStore tombstones, List<Change> inserted) throws SQLException {
    List<Change> undone =
        excludeKeys(inserted, excludeKeys(inserted, tombstones.readStamps(inserted)));
    rows.deleteRows(undone.stream().map(change -> change.withBase(change.id())).toList());
    return undone;
  }

  static List<Change> excludeKeys(List<Change> changes, List<Change> excluded) {
    if (excluded.isEmpty()) {
      return changes;
    }
    if (excluded == changes) {
      return List.of();
    }
    Set<RowKey> keys = excluded.stream().map(Change::key).collect(Collectors.toSet());
    return changes.stream().filter(change -> !keys.contains(change.key())).toList();
  }
}
