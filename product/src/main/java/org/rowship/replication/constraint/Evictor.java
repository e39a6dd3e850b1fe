package org.rowship.replication.constraint;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.constraint.CollisionRule;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.RetryException;
import org.rowship.storage.catalog.ConstraintRechecks;
import org.rowship.storage.catalog.InternalWrite;
import org.rowship.storage.store.Arrival;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.TombstoneStore;
import org.rowship.storage.store.WinnerReader;

/**
 * Applies the {@link CollisionRule} to one table, inside the caller's transaction. An evicted row
 * is a tombstone with the row's own stamp, and an entry in {@code rowship.violation} with its
 * values.
 */
final class Evictor implements CollisionRule.Rows<SQLException> {

  private static final String TRIGGERED_DATA_CHANGE = "27000";

  private static final int MAX_TRACKED_REMOVAL_COUNT = 10_000;

  private final Connection connection;
  private final TableConstraints table;
  private final DependencyVector dependencyVector;
  private final RowStore rows;
  private final WinnerReader reader;
  private final TombstoneStore tombstones;
  private final ViolationStore violations;
  private final PendingChecks checks;
  private final RejectedReturns rejections;
  private final Set<RowKey> evictedDuplicates = new HashSet<>();
  private final List<RowKey> removedKeys = new ArrayList<>();

  /**
   * The evictions that it makes are reported once the office has applied {@code dependencyVector}.
   */
  Evictor(Connection connection, TableConstraints table, DependencyVector dependencyVector) {
    this.connection = connection;
    this.table = table;
    this.dependencyVector = dependencyVector;
    rows = new RowStore(connection, table.schemaVersion());
    reader = new WinnerReader(connection, table.schemaVersion());
    tombstones = new TombstoneStore(connection, table.schemaVersion());
    violations = new ViolationStore(connection, table.schemaVersion(), ViolationStore.EVICTION);
    checks = new PendingChecks(connection);
    rejections = new RejectedReturns(connection);
  }

  RejectedReturns getRejections() {
    return rejections;
  }

  @Override
  public List<Change> findColliders(Change row) throws SQLException {
    return Colliders.findColliders(connection, table, table.indexes(), List.of(row))
        .get(0)
        .getRows();
  }

  @Override
  public void evictRow(Change row) throws SQLException {
    evictRows(List.of(row));
  }

  /** Evicts rows of the table, of which only the keys and stamps are given. */
  void evictRows(List<Change> stamps) throws SQLException {
    reader.forEachRowGroup(
        stamps,
        group -> {
          checkUnchanged(toVersions(group.rows()).equals(toVersions(group.keys())));
          storeEvicted(group.rows().stream().map(row -> row.withBase(row.id())).toList());
        });
    stamps.forEach(row -> evictedDuplicates.add(row.key()));
  }

  /** Stores winners as evicted. The base of each is the row that the table holds for it, if any. */
  void storeEvicted(List<Change> winners) throws SQLException {
    List<Change> deletes =
        winners.stream()
            .filter(winner -> !winner.base().equals(ChangeId.NONE))
            .map(
                winner ->
                    new Change(
                        winner.key(),
                        winner.schemaVersionId(),
                        null,
                        winner.stamp(),
                        winner.base()))
            .toList();
    checks.addRemovedReferences(table, deletes, dependencyVector);
    InternalWrite.REMOVAL.runMarked(
        connection, () -> checkUnchanged(rows.deleteRows(deletes).isEmpty()));
    deletes.stream()
        .limit(MAX_TRACKED_REMOVAL_COUNT - removedKeys.size())
        .forEach(delete -> removedKeys.add(delete.key()));
    tombstones.writeTombstones(winners);
    violations.insertEntries(winners, dependencyVector);
  }

  /** Returns false only if no row that it has removed is in the table again. */
  boolean mayHaveReinserted() throws SQLException {
    List<Change> keys =
        removedKeys.stream().map(key -> Change.ofKey(key, table.schemaVersion().id())).toList();
    return keys.size() == MAX_TRACKED_REMOVAL_COUNT || !rows.readStamps(keys, false).isEmpty();
  }

  @Override
  public void reinstateRow(Change row) throws SQLException {
    reinstateRows(List.of(row), false);
  }

  /**
   * With {@code isUpdate}, the insert triggers whose local rows have outlived the eviction do not
   * fire, and an update of each row follows.
   */
  void reinstateRows(List<Change> changes, boolean isUpdate) throws SQLException {
    tombstones.lockKeys(changes);
    checkUnchanged(readTombstoneIds(changes).equals(toVersions(changes)));
    tombstones.deleteTombstones(changes);
    violations.deleteEntries(changes);
    violations.requeueMerges(changes);
    if (table.hasDeferrableIndex()) {
      ConstraintRechecks.enableForTransaction(connection);
    }
    Function<Change, Arrival> arrivals = change -> new Arrival(0, 0);
    if (isUpdate) {
      InternalWrite.REMOVAL.runMarked(connection, () -> rows.appendRows(changes, arrivals));
      rows.updateRows(changes.stream().map(row -> row.withBase(row.id())).toList(), arrivals);
    } else {
      rows.appendRows(changes, arrivals);
    }
    checkReturned(changes);
    if (table.needsRowChecks() || table.hasDeferrableIndex()) {
      checks.addRows(changes, dependencyVector);
    }
  }

  /** A replica trigger can skip, modify or delete a returning row, which has no other copy. */
  private void checkReturned(List<Change> changes) throws SQLException {
    if (!rows.findDifferentRows(changes).isEmpty()) {
      throw new SQLException(
          "an ENABLE ALWAYS or ENABLE REPLICA trigger skipped or modified a returning row of %s; make it an ordinary trigger"
              .formatted(table.schemaVersion().tableName()),
          TRIGGERED_DATA_CHANGE);
    }
  }

  /** Returns those of {@code keys} whose rows violate a deferrable constraint. */
  List<Change> findDuplicates(List<Change> keys) throws SQLException {
    return Colliders.findCollidingKeys(connection, table, table.getIndexes(true), keys);
  }

  void evictDuplicates(List<Change> keys) throws SQLException {
    reader.forEachRowGroup(
        keys,
        group -> {
          evictedDuplicates.clear();
          for (Change row : group.rows()) {
            if (!evictedDuplicates.contains(row.key()) && !CollisionRule.tryAdmit(this, row)) {
              evictRow(row);
            }
          }
        });
  }

  /** See {@link Reinstater#settleEvictions}. */
  @Nullable SQLException settleEvictions(ViolationStore.Scope scope, VersionVector applied)
      throws SQLException {
    return new Reinstater(connection, table, this).settleEvictions(scope, applied);
  }

  /** Seeded rows share a change ID, so it identifies a version only with the key. */
  record Version(RowKey key, ChangeId id) {
    Version(Change change) {
      this(change.key(), change.id());
    }
  }

  Set<Version> readTombstoneIds(List<Change> changes) throws SQLException {
    return toVersions(tombstones.readStamps(changes));
  }

  private static Set<Version> toVersions(List<Change> changes) {
    return changes.stream().map(Version::new).collect(Collectors.toSet());
  }

  private void checkUnchanged(boolean isUnchanged) throws SQLException {
    if (!isUnchanged) {
      throw new RetryException(
          "a colliding row of " + table.schemaVersion().tableName() + " was changed meanwhile");
    }
  }
}
