package org.rowship.replication.ship;

import org.rowship.core.version.VersionVector;

/**
 * The counters of other offices that this partial office has and its parent lacks. The link to the
 * parent measures it, and row recovery decides on it. It is thread-safe.
 */
public final class Surplus {
  private VersionVector changes = VersionVector.EMPTY;
  private boolean blocksOwnChanges;
  private VersionVector permission = VersionVector.EMPTY;

  /** Returns the surplus as of the last connection to the parent. */
  public synchronized VersionVector getChanges() {
    return changes;
  }

  /** Returns whether this office's own changes wait for a snapshot that the surplus delays. */
  public synchronized boolean blocksOwnChanges() {
    return blocksOwnChanges;
  }

  /** Allows one snapshot with a surplus within {@code lostChanges}. */
  public synchronized void setPermission(VersionVector lostChanges) {
    permission = lostChanges;
  }

  synchronized void setChanges(VersionVector newChanges, boolean needsSnapshot) {
    changes = newChanges;
    blocksOwnChanges = needsSnapshot && !changes.isEmpty();
    if (changes.isEmpty()) {
      permission = VersionVector.EMPTY;
    }
  }

  synchronized boolean isPermitted() {
    return permission.containsAll(changes);
  }
}
