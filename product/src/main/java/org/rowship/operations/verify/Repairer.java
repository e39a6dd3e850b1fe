package org.rowship.operations.verify;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Office;
import org.rowship.core.verify.HeadDigest;
import org.rowship.core.verify.MovedRows;
import org.rowship.core.verify.RowCopy;
import org.rowship.operations.comparison.RowDifference;
import org.rowship.operations.comparison.SnapshotSet;
import org.rowship.operations.comparison.TableComparison;

/** Chooses the source of each differing row, and has the other offices copy the row from it. */
final class Repairer {
  private final SnapshotSet snapshots;
  private final @Nullable Office source;
  private final boolean isDryRun;
  private MovedRows movedRows = new MovedRows();
  private int tableId;
  private long repairedCopyCount;

  /** A merge adds the saved changes that the receiver lacks, as anti-entropy does. */
  private record Route(Office source, Office receiver, boolean isMerge) {}

  /** Without {@code source}, each row is taken from the largest group of offices that agree. */
  Repairer(SnapshotSet snapshots, @Nullable Office source, boolean isDryRun) {
    this.snapshots = snapshots;
    this.source = source;
    this.isDryRun = isDryRun;
  }

  @Nullable Office getSource() {
    return source;
  }

  /** Returns the number of rows that were or would be replaced, counted once for each office. */
  long getRepairedCopyCount() {
    return repairedCopyCount;
  }

  /**
   * Must precede the repair of a table's rows. Returns whether any row may have been moved, so that
   * the repair needs snapshots that have the changes now in transit.
   */
  boolean findMovedRows(int tableId) throws IOException, InterruptedException {
    this.tableId = tableId;
    movedRows = new MovedRows();
    if (source == null) {
      new TableComparison(snapshots, null)
          .compareRows(
              tableId,
              differences -> {
                differences.forEach(this::recordDifference);
                return true;
              });
    }
    return !movedRows.isEmpty();
  }

  private void recordDifference(RowDifference difference) {
    RowCopy majority = difference.copies().get(difference.findMajority());
    if (majority != null) {
      difference
          .copies()
          .forEach((office, copy) -> movedRows.recordDifference(office.id(), copy, majority));
    }
  }

  /** Returns what was done, by key. */
  Map<String, String> repairRows(List<RowDifference> differences)
      throws IOException, InterruptedException {
    Map<String, String> outcomes = new HashMap<>();
    Map<Route, Map<String, List<HeadDigest>>> repairs = new LinkedHashMap<>();
    for (RowDifference difference : differences) {
      Office from = source == null ? difference.findMajority() : source;
      RowCopy sourceCopy = difference.copies().get(from);
      if (from == null || sourceCopy == null) {
        outcomes.put(
            difference.key(), "not repaired: no copy has a majority; choose one with --source");
        continue;
      }
      if (source == null && !isRecorded(difference, sourceCopy)) {
        continue;
      }
      String ambiguity = source == null ? findAmbiguity(difference, sourceCopy) : null;
      if (ambiguity != null) {
        outcomes.put(
            difference.key(), "not repaired: " + ambiguity + "; choose a copy with --source");
        continue;
      }
      for (Route route : findRoutes(difference, from, sourceCopy)) {
        repairs
            .computeIfAbsent(route, unused -> new LinkedHashMap<>())
            .put(
                difference.key(),
                Objects.requireNonNull(difference.copies().get(route.receiver())).digests());
      }
    }
    for (Map.Entry<Route, Map<String, List<HeadDigest>>> repair : repairs.entrySet()) {
      Route route = repair.getKey();
      String outcome =
          "%s at %s from %s"
              .formatted(
                  isDryRun ? "would be repaired" : "repaired",
                  route.receiver().name(),
                  route.source().name());
      for (String key :
          isDryRun
              ? List.copyOf(repair.getValue().keySet())
              : snapshots.repairRows(
                  route.source(), route.receiver(), repair.getValue(), route.isMerge())) {
        outcomes.merge(key, outcome, (first, second) -> first + "; " + second);
        repairedCopyCount++;
      }
    }
    differences.forEach(
        difference ->
            outcomes.putIfAbsent(
                difference.key(), "not repaired: the row is being edited; run the repair again"));
    return outcomes;
  }

  /** A difference that the first pass has not seen can be one key of a moved row. */
  private boolean isRecorded(RowDifference difference, RowCopy majority) {
    return difference.copies().entrySet().stream()
        .allMatch(entry -> movedRows.isRecorded(entry.getKey().id(), entry.getValue(), majority));
  }

  /** Returns why neither the majority's copy nor a merge is certainly right, or null. */
  private @Nullable String findAmbiguity(RowDifference difference, RowCopy majority) {
    for (Map.Entry<Office, RowCopy> entry : difference.copies().entrySet()) {
      Office office = entry.getKey();
      if (movedRows.isMoved(office.id(), entry.getValue(), majority)
          || MovedRows.hasAbsentBase(
              entry.getValue(), majority, snapshots.getAbsentBases(office, tableId))) {
        return "its key seems to have been changed behind the triggers at " + office.name();
      }
    }
    return null;
  }

  /** A majority that lacks a saved change must not replace it. */
  private List<Route> findRoutes(RowDifference difference, Office from, RowCopy sourceCopy) {
    boolean isMerge =
        source == null && difference.copies().values().stream().anyMatch(sourceCopy::lacksChangeOf);
    List<Route> routes = new ArrayList<>();
    for (Map.Entry<Office, RowCopy> receiver : difference.copies().entrySet()) {
      RowCopy copy = receiver.getValue();
      if (isMerge) {
        difference.variants().stream()
            .filter(variant -> copy.lacksChangeOf(variant.copy()))
            .forEach(
                variant ->
                    routes.add(new Route(variant.offices().get(0), receiver.getKey(), true)));
      } else if (copy.differsFrom(sourceCopy) && copy.isReplaceableBy(sourceCopy)) {
        routes.add(new Route(from, receiver.getKey(), false));
      }
    }
    return routes;
  }
}
