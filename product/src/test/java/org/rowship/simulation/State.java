package org.rowship.simulation;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/** One snapshot transfer. {@code visibleIds} is for the checkers only. */
record State(
    VersionVector covered,
    Map<RowKey, Row> rows,
    Map<RowKey, Set<ChangeId>> supersededIds,
    Set<ChangeId> visibleIds) {
  /** Selects the rows that are forked or that a receiver with {@code since} does not know. */
  static State build(Disk disk, VersionVector since) {
    VersionVector.Builder covered = disk.applied.toBuilder();
    disk.outbox.forEach(
        changes -> changes.forEach(change -> covered.add(VersionVector.of(change.id()))));
    Map<RowKey, Row> rows = new HashMap<>();
    Map<RowKey, Set<ChangeId>> supersededIds = new HashMap<>();
    disk.rows.forEach(
        (key, row) -> {
          supersededIds.put(key, row.supersededIds());
          if (!row.losers().isEmpty()
              || !row.missingBases().isEmpty()
              || !since.contains(row.winner().id())) {
            rows.put(key, row);
          }
        });
    return new State(covered.build(), rows, supersededIds, Set.copyOf(disk.visibleIds));
  }
}
