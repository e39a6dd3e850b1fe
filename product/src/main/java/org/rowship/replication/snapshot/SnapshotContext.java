package org.rowship.replication.snapshot;

import java.util.List;
import java.util.function.Supplier;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Database;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.apply.Applier;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.SegmentLog;

/** What an office's snapshot sender and receiver share. */
public record SnapshotContext(
    long origin,
    Database database,
    ConnectionPool pool,
    TaskGroup tasks,
    SegmentLog log,
    AppliedVersionVector applied,
    Marks marks,
    Supplier<Topology> topology,
    Applier applier,
    MigrationGate migrations) {
  int getOfficeId() {
    return ChangeId.getOfficeId(origin);
  }

  List<Integer> getNeighborIds() {
    return topology.get().getNeighborIds(getOfficeId());
  }
}
