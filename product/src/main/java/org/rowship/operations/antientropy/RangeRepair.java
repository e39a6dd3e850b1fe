package org.rowship.operations.antientropy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.rowship.core.topology.Office;
import org.rowship.core.verify.HeadDigest;
import org.rowship.core.verify.MovedRows;
import org.rowship.core.verify.RowCopy;
import org.rowship.core.version.VersionVector;
import org.rowship.operations.comparison.RowDifference;
import org.rowship.operations.comparison.SnapshotSet;
import org.rowship.platform.routing.RpcException;
import org.rowship.storage.catalog.SchemaVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers to each of two offices the changes that it claims but lacks, and counts the other
 * differences.
 */
final class RangeRepair {
  private static final Logger LOG = LoggerFactory.getLogger(RangeRepair.class);
  private static final int NAMED_KEY_COUNT = 3;

  private final SnapshotSet snapshots;
  private final SchemaVersion table;
  private final TablePass pass;
  private final Office first;
  private final Office second;
  private final List<String> namedKeys = new ArrayList<>();
  private long differingRowCount;
  private boolean hasRepairedRows;
  private String remedy = "see 'rowship verify --repair --dry-run'";

  RangeRepair(SnapshotSet snapshots, SchemaVersion table, TablePass pass) {
    this.pass = pass;
    this.snapshots = snapshots;
    this.table = table;
    first = snapshots.getOffices().get(0);
    second = snapshots.getOffices().get(1);
  }

  /** Returns whether the snapshots still show the copies, so that the comparison can go on. */
  boolean repairRows(List<RowDifference> page) throws IOException, InterruptedException {
    snapshots.requireAllOffices();
    List<RowDifference> differences = new ArrayList<>();
    List<RowDifference> deliverable = new ArrayList<>();
    for (RowDifference difference : page) {
      RowCopy copy = Objects.requireNonNull(difference.copies().get(first));
      RowCopy reference = Objects.requireNonNull(difference.copies().get(second));
      pass.movedRows().recordDifference(first.id(), copy, reference);
      if (MovedRows.isCandidate(copy, reference) != pass.isFirst()) {
        differences.add(difference);
        if (!pass.movedRows().isMoved(first.id(), copy, reference)) {
          deliverable.add(difference);
        }
      }
    }
    deliverChanges(deliverable, second, first);
    deliverChanges(deliverable, first, second);
    differingRowCount += differences.size();
    differences.stream()
        .limit(NAMED_KEY_COUNT - namedKeys.size())
        .forEach(difference -> namedKeys.add(difference.key()));
    return !hasRepairedRows;
  }

  boolean hasRepairedRows() {
    return hasRepairedRows;
  }

  long getDifferingRowCount() {
    return differingRowCount;
  }

  String describeDifferences() throws IOException, InterruptedException {
    List<String> keys = snapshots.formatKeys(first, namedKeys);
    return "rows of %s differ between %s and %s, such as %s; %s"
        .formatted(table.tableName(), first.name(), second.name(), String.join(", ", keys), remedy);
  }

  private void deliverChanges(List<RowDifference> differences, Office source, Office receiver)
      throws IOException, InterruptedException {
    Map<String, List<HeadDigest>> expected = new LinkedHashMap<>();
    VersionVector absentBases = snapshots.getAbsentBases(source, table.tableId());
    for (RowDifference difference : differences) {
      RowCopy copy = Objects.requireNonNull(difference.copies().get(receiver));
      RowCopy sourceCopy = Objects.requireNonNull(difference.copies().get(source));
      if (copy.lacksChangeOf(sourceCopy)
          && !MovedRows.hasAbsentBase(sourceCopy, copy, absentBases)) {
        expected.put(difference.key(), copy.digests());
      }
    }
    if (expected.isEmpty()) {
      return;
    }
    // A restore since the first pass can have destroyed some of the awaited changes.
    VersionVector awaited = pass.awaitedChanges().intersect(snapshots.getUnion());
    if (!snapshots.getSnapshot(source).versionVector().containsAll(awaited)) {
      throw new IOException(source.name() + " has not applied the changes in transit yet");
    }
    try {
      int rowCount = snapshots.repairRows(source, receiver, expected, /* merges= */ true).size();
      if (rowCount > 0) {
        hasRepairedRows = true;
        LOG.warn(
            "anti-entropy repaired {} rows of {} at {} from {}",
            rowCount,
            table.tableName(),
            receiver.name(),
            source.name());
      }
    } catch (RpcException e) {
      if (e.isTimeout()) {
        throw e;
      }
      // A row that is locked or rejected must not stop the comparison of all others.
      remedy = "the repair will be repeated: " + e.getMessage();
    }
  }
}
