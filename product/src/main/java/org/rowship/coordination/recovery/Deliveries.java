package org.rowship.coordination.recovery;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.VersionVector;

/**
 * Tells which changes have left this history, so that a neighbor's claim to them needs no proof.
 *
 * @param snapshots the stored snapshots by their receiver's ID
 */
record Deliveries(HistoryContext context, Map<Integer, SnapshotHeader> snapshots) {
  /** Returns what the peer's stored snapshot covers, if its {@code hello} has all of that. */
  VersionVector getMergedSnapshot(int peerId, Message.Hello hello) {
    VersionVector covered = getCovered(snapshots.get(peerId));
    return hello.logged().containsAll(covered) ? covered : VersionVector.EMPTY;
  }

  /**
   * Returns the changes that the peer can have got from this history. A former neighbor may have
   * passed on what it had acknowledged. So may each other neighbor, if {@code hasMove} since the
   * peer's last acknowledgement.
   */
  VersionVector collectChanges(int peerId, boolean hasMove) {
    VersionVector.Builder delivered = context.marks().getAcknowledged(peerId).toBuilder();
    List<Integer> neighborIds = context.office().getNeighborIds();
    for (int otherId : context.marks().getReaderIds()) {
      if (otherId != context.office().getOfficeId()
          && otherId != peerId
          && (hasMove || !neighborIds.contains(otherId))) {
        delivered
            .add(context.marks().getAcknowledged(otherId))
            .add(getCovered(snapshots.get(otherId)));
      }
    }
    if (hasMove) {
      // The stored snapshot of a former neighbor is deleted.
      delivered.add(context.office().getSnapshotVersionVector());
    }
    return delivered.build();
  }

  private static VersionVector getCovered(@Nullable SnapshotHeader header) {
    return header == null ? VersionVector.EMPTY : header.covered();
  }
}
