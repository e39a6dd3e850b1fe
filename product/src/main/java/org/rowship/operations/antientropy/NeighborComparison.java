package org.rowship.operations.antientropy;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.verify.MovedRows;
import org.rowship.core.version.VersionVector;
import org.rowship.operations.comparison.ComparisonProtocol;
import org.rowship.operations.comparison.KeyRange;
import org.rowship.operations.comparison.SchemaComparison;
import org.rowship.operations.comparison.SnapshotSet;
import org.rowship.operations.comparison.TableComparison;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.SchemaVersion;

/**
 * One comparison of this office's copy with a neighbor's, which repairs both. It proceeds in steps
 * of about a second, each with its own snapshots, and a step that fails can be repeated.
 */
final class NeighborComparison {

  private static final Duration STEP_DURATION = Duration.ofMillis(700);
  private static final long TARGET_SCAN_MILLIS = 300;
  private static final int MIN_RANGE_SIZE = 10;
  private static final int FIRST_RANGE_SIZE = 1000;
  private static final int MAX_RANGE_SIZE = 100_000;
  private static final int MAX_DIFFERENCE_COUNT = 100;

  private final ConnectionPool connections;
  private final Set<Integer> completedTableIds = new HashSet<>();
  private final Map<Integer, String> tableDifferences = new LinkedHashMap<>();
  private final Map<Integer, TablePass> passesByTableId = new HashMap<>();
  private @Nullable List<String> schemaDifferences;
  private long differingRowCount;
  private @Nullable Cursor cursor;
  private boolean hasStaleSnapshots;

  /** The start and the size of a table's next range. */
  private record Cursor(
      int tableId, KeyRange.Index index, @Nullable List<String> after, int size) {}

  NeighborComparison(ConnectionPool connections) {
    this.connections = connections;
  }

  /** Returns the result if this was the last step. */
  Optional<ComparisonStore.Result> runStep(SnapshotSet snapshots, Catalog catalog)
      throws IOException, InterruptedException, SQLException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    hasStaleSnapshots = false;
    snapshots.requireAllOffices();
    if (snapshots.getOffices().stream()
            .map(office -> snapshots.getSnapshot(office).findMigrationId())
            .distinct()
            .count()
        > 1) {
      throw new IOException("the offices have not run the same migrations yet");
    }
    if (schemaDifferences == null) {
      List<String> differences = SchemaComparison.findDifferences(snapshots);
      snapshots.requireAllOffices();
      schemaDifferences = differences;
    }
    for (ComparisonProtocol.TableVersion table : SchemaComparison.findCommonTables(snapshots)) {
      while (!completedTableIds.contains(table.id())) {
        compareNextRange(snapshots, catalog.getTable(table.id()).schemaVersion());
        if (hasStaleSnapshots || stopwatch.elapsed().compareTo(STEP_DURATION) > 0) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(new ComparisonStore.Result(differingRowCount, listDifferences()));
  }

  /** Returns the differences that it has found so far. */
  List<String> listDifferences() {
    return Stream.concat(
            tableDifferences.values().stream(),
            Stream.ofNullable(schemaDifferences).flatMap(List::stream))
        .limit(MAX_DIFFERENCE_COUNT)
        .toList();
  }

  private void compareNextRange(SnapshotSet snapshots, SchemaVersion table)
      throws IOException, InterruptedException, SQLException {
    Cursor start = cursor;
    if (start == null || start.tableId() != table.tableId()) {
      startTable(snapshots, table);
      return;
    }
    KeyRange range =
        connections.call(
            connection ->
                KeyRange.findRange(connection, table, start.index(), start.after(), start.size()));
    TableComparison comparison = new TableComparison(snapshots, range);
    // If the scan times out, the next attempt has a smaller range.
    cursor =
        new Cursor(
            start.tableId(),
            start.index(),
            start.after(),
            Math.max(MIN_RANGE_SIZE, start.size() / 2));
    boolean isComplete = compareRows(snapshots, table, comparison);
    int size =
        (int)
            Longs.constrainToRange(
                start.size()
                    * TARGET_SCAN_MILLIS
                    / Math.max(comparison.getScanMillis(), TARGET_SCAN_MILLIS / 4),
                MIN_RANGE_SIZE,
                MAX_RANGE_SIZE);
    KeyRange.Index nextIndex = start.index().getNext();
    if (!isComplete || range.last() != null) {
      cursor =
          new Cursor(
              start.tableId(), start.index(), isComplete ? range.last() : start.after(), size);
    } else if (nextIndex != null) {
      cursor = new Cursor(start.tableId(), nextIndex, null, FIRST_RANGE_SIZE);
    } else {
      finishPass(snapshots, table);
    }
  }

  /** Compares a small table whole. */
  private void startTable(SnapshotSet snapshots, SchemaVersion table)
      throws IOException, InterruptedException, SQLException {

    boolean isSmall = true;
    for (KeyRange.Index index : KeyRange.Index.values()) {
      isSmall &=
          connections
                  .call(
                      connection ->
                          KeyRange.findRange(connection, table, index, null, FIRST_RANGE_SIZE))
                  .last()
              == null;
    }
    if (!isSmall) {
      cursor = new Cursor(table.tableId(), KeyRange.Index.ROWS, null, FIRST_RANGE_SIZE);
    } else if (compareRows(snapshots, table, new TableComparison(snapshots, null))) {
      finishPass(snapshots, table);
    }
  }

  /**
   * Returns false if it has repaired rows, so that the range must be compared again in new
   * snapshots.
   */
  private boolean compareRows(
      SnapshotSet snapshots, SchemaVersion table, TableComparison comparison)
      throws IOException, InterruptedException {
    RangeRepair repair = new RangeRepair(snapshots, table, getPass(table));
    comparison.compareRows(table.tableId(), repair::repairRows);
    snapshots.requireAllOffices();
    hasStaleSnapshots = repair.hasRepairedRows();
    if (!hasStaleSnapshots && repair.getDifferingRowCount() > 0) {
      tableDifferences.putIfAbsent(table.tableId(), repair.describeDifferences());
      differingRowCount += repair.getDifferingRowCount();
    }
    return !hasStaleSnapshots;
  }

  private TablePass getPass(SchemaVersion table) {
    return passesByTableId.computeIfAbsent(
        table.tableId(), id -> new TablePass(new MovedRows(), true, VersionVector.EMPTY));
  }

  private void finishPass(SnapshotSet snapshots, SchemaVersion table) {
    TablePass pass = getPass(table);
    cursor = null;
    if (pass.isFirst() && !pass.movedRows().isEmpty()) {
      passesByTableId.put(
          table.tableId(), new TablePass(pass.movedRows(), false, snapshots.getUnion()));
    } else {
      passesByTableId.remove(table.tableId());
      completedTableIds.add(table.tableId());
    }
  }
}
