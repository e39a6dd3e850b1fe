package org.rowship.replication.exchange;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.replication.constraint.ShadowConstraints;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.TombstoneStore;
import org.rowship.storage.store.WinnerReader;

/** Replaces those of the shadow's rows and tombstones of some keys that are not the winners. */
final class ShadowWriter {
  private final Connection connection;
  private final SchemaVersion shadow;
  private final ExchangeSource source;
  private final ShadowConstraints constraints;
  private final Map<RowKey, Change> storedRows;
  private final Map<RowKey, Change> storedTombstones;
  private final List<Change> removedRows = new ArrayList<>();
  private final List<Change> removedTombstones = new ArrayList<>();
  private final List<Change> newRows = new ArrayList<>();
  private final List<Change> newTombstones = new ArrayList<>();

  ShadowWriter(
      Connection connection,
      SchemaVersion shadow,
      ExchangeSource source,
      ShadowConstraints constraints,
      WinnerReader.Group stored) {
    this.connection = connection;
    this.shadow = shadow;
    this.source = source;
    this.constraints = constraints;
    storedRows = Maps.uniqueIndex(stored.rows(), Change::key);
    storedTombstones = Maps.uniqueIndex(stored.tombstones(), Change::key);
  }

  Iterable<Change> getStoredVersions() {
    return Iterables.concat(storedRows.values(), storedTombstones.values());
  }

  void setWinner(RowKey key, @Nullable Change winner) {
    Change row = storedRows.get(key);
    Change tombstone = storedTombstones.get(key);
    boolean keepsRow = isEqual(row, winner);
    boolean keepsTombstone = !keepsRow && isEqual(tombstone, winner);
    if (row != null && !keepsRow) {
      removedRows.add(row);
    }
    if (tombstone != null && !keepsTombstone) {
      removedTombstones.add(tombstone);
    }
    if (winner != null && !keepsRow && !keepsTombstone) {
      (winner.isDelete() ? newTombstones : newRows).add(winner);
    }
  }

  /**
   * Returns whether any row was written. It saves each removed version that is a head of the
   * sender.
   */
  boolean writeDifferences(Predicate<Change> isSenderHead) throws SQLException {
    TombstoneStore tombstones = new TombstoneStore(connection, shadow);
    new SavedVersions(connection)
        .saveChanges(
            Stream.concat(removedRows.stream(), removedTombstones.stream())
                .filter(isSenderHead)
                .toList());
    new RowStore(connection, shadow)
        .deleteRows(removedRows.stream().map(row -> row.withBase(row.id())).toList());
    tombstones.deleteTombstones(removedTombstones);
    tombstones.writeTombstones(newTombstones);
    constraints.insertRows(connection, shadow, newRows, source::getArrival);
    return !removedRows.isEmpty() || !newRows.isEmpty();
  }

  private static boolean isEqual(@Nullable Change stored, @Nullable Change winner) {
    return stored != null
        && winner != null
        && stored.stamp().equals(winner.stamp())
        && Arrays.equals(stored.values(), winner.values());
  }
}
