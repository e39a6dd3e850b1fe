package org.rowship.operations.antientropy;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.antientropy.NeighborComparison.Cursor;
import org.rowship.operations.comparison.KeyRange;
import org.rowship.operations.comparison.SnapshotSet;
import org.rowship.operations.comparison.TableComparison;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.SchemaVersion;

/**
 * About a second of some comparisons, with its own snapshots. It can be repeated after a failure.
 * This office scans each range once for all the comparisons, and they advance together.
 */
final class ComparisonStep {
  private static final Duration STEP_DURATION = Duration.ofMillis(700);
  private static final int MIN_RANGE_SIZE = 10;
  private static final int FIRST_RANGE_SIZE = 1000;
  private static final RangeLimits BACKGROUND_LIMITS = new RangeLimits(300, 100_000);

  /** Only with many more rows than buckets does a scan gain from parallel workers. */
  private static final RangeLimits EXPEDITED_LIMITS = new RangeLimits(1500, 2_000_000);

  private final ConnectionPool connections;
  private final SnapshotSet snapshots;
  private final RangeLimits limits;
  private final List<NeighborComparison> comparisons;
  private boolean hasStaleSnapshots;

  private record RangeLimits(long targetScanMillis, int maxSize) {}

  /** {@code snapshots} are open at this office and at the neighbor of each comparison. */
  ComparisonStep(
      ConnectionPool connections,
      SnapshotSet snapshots,
      List<NeighborComparison> comparisons,
      boolean isExpedited) {
    this.connections = connections;
    this.snapshots = snapshots;
    this.comparisons = comparisons;
    limits = isExpedited ? EXPEDITED_LIMITS : BACKGROUND_LIMITS;
  }

  void run(Catalog catalog) throws IOException, InterruptedException, SQLException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    snapshots.requireAllOffices();
    if (snapshots.getOffices().stream()
            .map(office -> snapshots.getSnapshot(office).findMigrationId())
            .distinct()
            .count()
        > 1) {
      throw new IOException("the offices have not run the same migrations yet");
    }
    do {
      Map<Target, List<NeighborComparison>> groups = new LinkedHashMap<>();
      for (NeighborComparison comparison : comparisons) {
        comparison
            .startNextTable(snapshots)
            .map(tableId -> new Target(tableId, comparison.getPosition()))
            .ifPresent(
                target -> groups.computeIfAbsent(target, key -> new ArrayList<>()).add(comparison));
      }
      if (groups.isEmpty()) {
        return;
      }
      var next = groups.entrySet().iterator().next();
      compareNextRange(
          next.getValue(),
          catalog.getTable(next.getKey().tableId()).schemaVersion(),
          next.getKey().position().cursor());
    } while (!hasStaleSnapshots && stopwatch.elapsed().compareTo(STEP_DURATION) <= 0);
  }

  private record Target(int tableId, NeighborComparison.Position position) {}

  private void compareNextRange(
      List<NeighborComparison> group, SchemaVersion table, @Nullable Cursor start)
      throws IOException, InterruptedException, SQLException {
    if (start == null || start.tableId() != table.tableId()) {
      startTable(group, table);
      return;
    }
    int size = Math.min(start.size(), limits.maxSize());
    KeyRange range = findRange(table, start.index(), start.after(), size);
    TableComparison comparison = new TableComparison(snapshots, range);
    // Each repair and each timeout repeats the scan, so the next attempt has a smaller range.
    int retrySize = constrainSize(size / 2, BACKGROUND_LIMITS);
    setCursors(group, new Cursor(start.tableId(), start.index(), start.after(), retrySize));
    boolean isComplete = compareRows(group, table, comparison);
    RangeLimits nextLimits = isComplete ? limits : BACKGROUND_LIMITS;
    long targetMillis = nextLimits.targetScanMillis();
    int nextSize =
        constrainSize(
            size * targetMillis / Math.max(comparison.getScanMillis(), targetMillis / 4),
            nextLimits);
    KeyRange.Index nextIndex = start.index().getNext();
    if (!isComplete || range.last() != null) {
      setCursors(
          group,
          new Cursor(
              start.tableId(), start.index(), isComplete ? range.last() : start.after(), nextSize));
    } else if (nextIndex != null) {
      setCursors(group, new Cursor(start.tableId(), nextIndex, null, FIRST_RANGE_SIZE));
    } else {
      finishPass(group, table);
    }
  }

  private static int constrainSize(long size, RangeLimits limits) {
    return (int) Longs.constrainToRange(size, MIN_RANGE_SIZE, limits.maxSize());
  }

  /** Compares a small table whole. */
  private void startTable(List<NeighborComparison> group, SchemaVersion table)
      throws IOException, InterruptedException, SQLException {
    boolean isSmall = true;
    for (KeyRange.Index index : KeyRange.Index.values()) {
      isSmall &= findRange(table, index, null, FIRST_RANGE_SIZE).last() == null;
    }
    if (!isSmall) {
      setCursors(group, new Cursor(table.tableId(), KeyRange.Index.ROWS, null, FIRST_RANGE_SIZE));
    } else if (compareRows(group, table, new TableComparison(snapshots, null))) {
      finishPass(group, table);
    }
  }

  private KeyRange findRange(
      SchemaVersion table, KeyRange.Index index, @Nullable List<String> after, int size)
      throws SQLException {
    return connections.call(
        connection -> KeyRange.findRange(connection, table, index, after, size));
  }

  /**
   * Returns false if it has repaired rows, so that the range must be compared again in new
   * snapshots.
   */
  private boolean compareRows(
      List<NeighborComparison> group, SchemaVersion table, TableComparison comparison)
      throws IOException, InterruptedException {
    Map<NeighborComparison, RangeRepair> repairs = new LinkedHashMap<>();
    List<TableComparison.Group> pairs = new ArrayList<>();
    for (NeighborComparison member : group) {
      RangeRepair repair = member.createRepair(snapshots, table);
      repairs.put(member, repair);
      pairs.add(new TableComparison.Group(member::includesOffice, repair::repairRows));
    }
    snapshots.callWithOffices(
        office -> group.stream().anyMatch(member -> member.includesOffice(office)),
        () -> comparison.compareGroups(table.tableId(), pairs));
    snapshots.requireAllOffices();
    hasStaleSnapshots = repairs.values().stream().anyMatch(RangeRepair::hasRepairedRows);
    if (!hasStaleSnapshots) {
      for (var entry : repairs.entrySet()) {
        entry.getKey().recordDifferences(table, entry.getValue());
      }
      repairs.forEach((member, repair) -> member.countRows(repair, comparison.getRowCount()));
    }
    return !hasStaleSnapshots;
  }

  private static void setCursors(List<NeighborComparison> group, Cursor cursor) {
    group.forEach(member -> member.setCursor(cursor));
  }

  private void finishPass(List<NeighborComparison> group, SchemaVersion table)
      throws IOException, InterruptedException {
    for (NeighborComparison member : group) {
      member.finishPass(snapshots, table);
    }
  }
}
