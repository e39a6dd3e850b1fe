package org.rowship.simulation;

import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.version.VersionVector;

/** A row of {@code rowship.comparison_request}, with the rows that it has staged. */
record ComparisonRequest(
    int peerId, VersionVector unproven, boolean needsStaging, List<Change> stagedRows) {
  ComparisonRequest withStagedRows(List<Change> rows) {
    return new ComparisonRequest(peerId, unproven, false, rows);
  }
}
