package org.rowship.replication.snapshot;

import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.version.VersionVector;

/**
 * An incoming snapshot that the other neighbors can share while it arrives, so that they need not
 * wait for this office's merge.
 *
 * @param newChanges what the snapshot adds to this office
 */
record SnapshotRelay(
    int sourceId, IncomingSnapshot snapshot, VersionVector newChanges, GrowingSnapshot growing) {
  /**
   * Returns whether a neighbor that has {@code known} can merge the snapshot, and needs most of it.
   */
  boolean isSuitable(int peerId, VersionVector known) {
    return peerId != sourceId
        && !snapshot.isInterrupted()
        && known.containsAll(snapshot.getHeader().since())
        && 2 * newChanges.subtract(known).getCount() > newChanges.getCount();
  }

  /** Publishes the headers until the snapshot is complete or interrupted, and returns the last. */
  SnapshotHeader publishHeaders() throws InterruptedException {
    SnapshotHeader prefix = snapshot.getLoggedPrefix();
    for (; !prefix.isComplete() && !snapshot.isInterrupted(); prefix = snapshot.getLoggedPrefix()) {
      growing.publishHeader(prefix);
      Thread.sleep(100);
    }
    return prefix;
  }
}
