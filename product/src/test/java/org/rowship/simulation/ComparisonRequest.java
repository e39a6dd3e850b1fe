package org.rowship.simulation;

import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.version.VersionVector;

/**
 * A row of {@code rowship.comparison_request}, with the rows that it has staged.
 *
 * @param hidden the IDs of repaired rows, which the peer may claim and lack
 */
record ComparisonRequest(
    int peerId,
    VersionVector unproven,
    VersionVector hidden,
    boolean needsStaging,
    List<Change> stagedRows) {
  ComparisonRequest withStagedRows(List<Change> rows) {
    return new ComparisonRequest(peerId, unproven, hidden, false, rows);
  }

  ComparisonRequest withPeerId(int newPeerId) {
    return new ComparisonRequest(newPeerId, unproven, hidden, needsStaging, stagedRows);
  }
}
