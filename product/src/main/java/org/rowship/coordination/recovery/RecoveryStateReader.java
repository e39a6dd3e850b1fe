package org.rowship.coordination.recovery;

import java.util.Map;
import org.rowship.core.subset.PartialVersionVector;
import org.rowship.core.subset.RecoveryState;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.progress.OfficeProgress;
import org.rowship.replication.ship.Surplus;
import org.rowship.replication.snapshot.SnapshotReceiver;

/** Reads what row recovery needs to know of this office. */
public record RecoveryStateReader(
    OfficeProgress office, Surplus surplus, SnapshotReceiver snapshots) {
  /** The log must have each local transaction that was committed before the request. */
  public RecoveryState readState() {
    // The merges are read first, so that the version vector has what they have added.
    Map<Integer, VersionVector> merged = snapshots.getMergedSurpluses();
    VersionVector seen = office.getSeenVersionVector();
    if (!office.getTopology().isPartial(office.getOfficeId())) {
      return new RecoveryState(seen, null, merged);
    }
    PartialVersionVector partial = new PartialVersionVector(office.getOfficeId(), seen);
    // Otherwise two offices that have each other's changes would wait for each other.
    return new RecoveryState(
        surplus.blocksOwnChanges() ? VersionVector.EMPTY : partial.getOwnChanges(),
        partial,
        Map.of());
  }
}
