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
  private final Surplus surplus;

  /** The lost changes that the offers on this link have named. */
  private VersionVector offeredSurplus = VersionVector.EMPTY;

  private @Nullable SnapshotHeader heldHeader;

  UpwardSnapshots(LocalOffice local, Peer peer) {
    this.local = local;
    this.peer = peer;
    officeId = ChangeId.getOfficeId(local.origin());
    surplus = local.subsets().surplus;
  }

  /**
   * Returns what to offer a parent that has {@code parentLogged}, and lacks {@code withheld} of the
   * log start.
   */
  VersionVector selectOffer(VersionVector withheld, VersionVector parentLogged) {
    VersionVector unmerged = local.snapshotReceiver().getUnmergedVersionVector();
    VersionVector changes = getSurplus(unmerged.union(local.log().getLogged()), parentLogged);
    surplus.setChanges(changes, !withheld.filterOffice(officeId).isEmpty());
    if (heldHeader != null
        && !offeredSurplus.containsAll(getSurplus(heldHeader.covered(), parentLogged))) {
      // Only a closed link makes the parent give up a snapshot, and take one from another neighbor.
      throw new LinkException(
          "this office's snapshot has changes of other offices that the parent lacks; reconnecting without it");
    } else if (changes.isEmpty()) {
      return withheld;
    } else if (!surplus.isPermitted() || !local.applied().get().containsAll(changes)) {
      return VersionVector.EMPTY;
    }
    offeredSurplus = offeredSurplus.union(changes);
    return changes.union(withheld);
  }

  /** The surplus outlasts the merge of its snapshot, so a permission is used only once. */
  void recordRequest() {
    surplus.setPermission(VersionVector.EMPTY);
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
        || !offeredSurplus.containsAll(
            getSurplus(header.covered(), peer.applied.union(header.since())))) {
      return null;
    }
    heldHeader = null;
    return header;
  }

  private VersionVector getSurplus(VersionVector own, VersionVector parentVector) {
    return new PartialVersionVector(officeId, own).getSurplus(parentVector);
  }
}
