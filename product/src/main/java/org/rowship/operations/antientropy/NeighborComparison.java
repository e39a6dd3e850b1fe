package org.rowship.operations.antientropy;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Office;
import org.rowship.core.verify.MovedRows;
import org.rowship.core.version.VersionVector;
import org.rowship.operations.comparison.ComparisonProtocol;
import org.rowship.operations.comparison.KeyRange;
import org.rowship.operations.comparison.SchemaComparison;
import org.rowship.operations.comparison.SnapshotSet;
import org.rowship.storage.catalog.SchemaVersion;

/**
 * The position and the findings of one comparison of this office's copy with a neighbor's, which
 * repairs both. {@link ComparisonStep} advances it.
 */
final class NeighborComparison {
  private static final int MAX_DIFFERENCE_COUNT = 100;

  private final int officeId;
  private final int peerId;
  private final Set<Integer> completedTableIds = new HashSet<>();
  private final Map<Integer, String> tableDifferences = new LinkedHashMap<>();
  private final Map<Integer, TablePass> passesByTableId = new HashMap<>();
  private @Nullable List<String> schemaDifferences;
  private long differingRowCount;
  private long comparedRowCount;
  private @Nullable Cursor cursor;
  private boolean isComplete;

  /** The start and the size of a table's next range. */
  record Cursor(int tableId, KeyRange.Index index, @Nullable List<String> after, int size) {}

  /** Comparisons with equal positions can share their scans. */
  record Position(Set<Integer> completedTableIds, @Nullable Cursor cursor) {}

  NeighborComparison(int officeId, int peerId) {
    this.officeId = officeId;
    this.peerId = peerId;
  }

  boolean includesOffice(Office office) {
    return office.id() == officeId || office.id() == peerId;
  }

  Position getPosition() {
    return new Position(Set.copyOf(completedTableIds), cursor);
  }

  void setCursor(Cursor next) {
    cursor = next;
  }

  long getComparedRowCount() {
    return comparedRowCount;
  }

  /** Returns null before the last step. */
  ComparisonStore.@Nullable Result getResult() {
    return isComplete ? new ComparisonStore.Result(differingRowCount, listDifferences()) : null;
  }

  /** Returns the differences that it has found so far. */
  List<String> listDifferences() {
    return Stream.concat(
            tableDifferences.values().stream(),
            Stream.ofNullable(schemaDifferences).flatMap(List::stream))
        .limit(MAX_DIFFERENCE_COUNT)
        .toList();
  }

  /** Compares the schemas unless it has, and returns the next table's ID unless it is complete. */
  Optional<Integer> startNextTable(SnapshotSet snapshots) throws IOException, InterruptedException {
    if (schemaDifferences == null) {
      List<String> differences =
          snapshots.callWithOffices(
              this::includesOffice, () -> SchemaComparison.findDifferences(snapshots));
      snapshots.requireAllOffices();
      schemaDifferences = differences;
    }
    Optional<Integer> tableId =
        snapshots
            .callWithOffices(
                this::includesOffice, () -> SchemaComparison.findCommonTables(snapshots))
            .stream()
            .map(ComparisonProtocol.TableVersion::id)
            .filter(id -> !completedTableIds.contains(id))
            .findFirst();
    isComplete = tableId.isEmpty();
    return tableId;
  }

  RangeRepair createRepair(SnapshotSet snapshots, SchemaVersion table)
      throws IOException, InterruptedException {
    return snapshots.callWithOffices(
        this::includesOffice, () -> new RangeRepair(snapshots, table, getPass(table)));
  }

  /** Takes a range in which nothing was repaired. It can be repeated. */
  void recordDifferences(SchemaVersion table, RangeRepair repair)
      throws IOException, InterruptedException {
    if (repair.getDifferingRowCount() > 0) {
      tableDifferences.putIfAbsent(table.tableId(), repair.describeDifferences());
    }
  }

  /** Takes each complete range once. */
  void countRows(RangeRepair repair, long rowCount) {
    differingRowCount += repair.getDifferingRowCount();
    comparedRowCount += rowCount;
  }

  void finishPass(SnapshotSet snapshots, SchemaVersion table)
      throws IOException, InterruptedException {
    TablePass pass = getPass(table);
    cursor = null;
    if (pass.isFirst() && !pass.movedRows().isEmpty()) {
      VersionVector awaited = snapshots.callWithOffices(this::includesOffice, snapshots::getUnion);
      passesByTableId.put(table.tableId(), new TablePass(pass.movedRows(), false, awaited));
    } else {
      passesByTableId.remove(table.tableId());
      completedTableIds.add(table.tableId());
    }
  }

  private TablePass getPass(SchemaVersion table) {
    return passesByTableId.computeIfAbsent(
        table.tableId(), id -> new TablePass(new MovedRows(), true, VersionVector.EMPTY));
  }
}
