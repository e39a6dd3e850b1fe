package org.rowship.replication.snapshot;

import com.google.common.base.Ticker;
import java.util.List;
import org.rowship.core.route.RouteTable;
import org.rowship.platform.task.TaskStarter;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.SegmentLog;

/** What the decisions of an office's {@link SnapshotSender} and {@link SnapshotReceiver} read. */
public record TransferContext(
    int officeId,
    SegmentLog log,
    AppliedVersionVector applied,
    Marks marks,
    RouteTable route,
    TaskStarter tasks,
    Ticker ticker) {
  List<Integer> getNeighborIds() {
    return route.get().getNeighborIds();
  }
}
