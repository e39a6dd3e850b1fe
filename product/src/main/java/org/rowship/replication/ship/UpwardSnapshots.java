package org.rowship.replication.ship;

import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.subset.PartialVersionVector;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/**
 * Decides when a partial office sends its parent a snapshot. While it has a surplus, the parent
 * would get parts of the other offices' transactions, so it waits unless that surplus is lost.
 */
final class UpwardSnapshots {
  private final LocalOffice local;
  private final int officeId;
  private final Peer peer;

  /** The lost changes that the last request of the parent may be answered with. */
  private VersionVector permitted = VersionVector.EMPTY;

  private @Nullable SnapshotHeader heldHeader;

  UpwardSnapshots(LocalOffice local, Peer peer) {
    this.local = local;
    this.peer = peer;
    officeId = ChangeId.getOfficeId(local.origin());
  }

  /**
   * Returns what to offer a parent that has {@code parentLogged}, and lacks {@code withheld} of the
   * log start.
   */
  VersionVector selectOffer(VersionVector withheld, VersionVector parentLogged) {
    VersionVector surplus =
        new PartialVersionVector(officeId, local.log().getLogged()).getSurplus(parentLogged);
    local.subsets().surplus = surplus;
    if (surplus.isEmpty()) {
      return withheld;
    }
    return local.subsets().lostChanges.containsAll(surplus)
            && local.applied().get().containsAll(surplus)
        ? surplus.union(withheld)
        : VersionVector.EMPTY;
  }

  /** Each permission yields one snapshot, since the surplus outlasts its merge. */
  void recordRequest() {
    permitted = local.subsets().lostChanges;
    local.subsets().lostChanges = VersionVector.EMPTY;
  }

  void holdHeader(SnapshotHeader header) {
    heldHeader = header;
  }

  /**
   * Returns the held header once the parent has applied the other offices' changes that it covers.
   */
  @Nullable SnapshotHeader takeDueHeader() {
    SnapshotHeader header = heldHeader;
    if (header == null
        || !permitted.containsAll(
            new PartialVersionVector(officeId, header.covered())
                .getSurplus(peer.applied.union(header.since())))) {
      return null;
    }
    heldHeader = null;
    return header;
  }
}
