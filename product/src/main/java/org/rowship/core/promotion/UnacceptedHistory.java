package org.rowship.core.promotion;

import org.rowship.core.topology.Promotion;
import org.rowship.core.topology.Promotions;
import org.rowship.core.version.VersionVector;

/**
 * What an office has from a former head office beyond that which the new one has accepted. A disk
 * from before the fence can take it, and cannot be told from a reboot. It can hold grants and
 * migrations that the new head office makes again, so it must not spread.
 */
public record UnacceptedHistory(VersionVector changes, boolean hasMigration) {
  public static final UnacceptedHistory NONE = new UnacceptedHistory(VersionVector.EMPTY, false);

  /**
   * Compares an office with the promotions that are not {@code checked} yet. It must not have
   * received anything since it learned of them, because copies of late edits have origins of the
   * old head office too. A retired office delivers all its changes as late edits.
   */
  public static UnacceptedHistory find(
      int officeId,
      Promotions known,
      Promotions checked,
      VersionVector logged,
      int migrationVersion) {
    if (known.getRetiredIds().contains(officeId)) {
      return NONE;
    }
    VersionVector changes = VersionVector.EMPTY;
    boolean hasMigration = false;
    for (Promotion promotion : known.listCommitted()) {
      if (!checked.attempts().contains(promotion)) {
        changes =
            changes.union(
                logged.filterOffice(promotion.oldHeadId()).subtract(promotion.acceptedChanges()));
        hasMigration |= migrationVersion > promotion.migrationVersion();
      }
    }
    return new UnacceptedHistory(changes, hasMigration);
  }

  public boolean isEmpty() {
    return changes.isEmpty() && !hasMigration;
  }

  /**
   * Returns whether a peer with {@code peerLogged} keeps its copy. Only then may this office
   * discard the edits that the peer has.
   */
  public boolean isLackedBy(VersionVector peerLogged) {
    return peerLogged.intersect(changes).isEmpty();
  }
}
