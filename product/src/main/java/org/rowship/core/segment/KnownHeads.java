package org.rowship.core.segment;

import org.rowship.core.change.Change;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.version.VersionVector;

/** What a snapshot transfer says about the heads of a conflict that its receiver has applied. */
public final class KnownHeads {
  private KnownHeads() {}

  /**
   * Returns whether a row can be omitted that has no missing base, and whose heads the receiver all
   * knows. That receiver can still lack an ancestor, and {@link RowHeads#mergeOmittedSnapshot} then
   * drops each head with a lower version. So no ancestor may be above a head. A demoted head has
   * the version 0, which says nothing about its ancestors.
   */
  public static boolean canOmitRow(long minHeadVersion, long maxHeadVersion) {
    return minHeadVersion > 0 && maxHeadVersion - minHeadVersion <= 1;
  }

  /**
   * Removes the values of a head in {@code since}. The receiver has that head or has replaced it,
   * so its merge needs only the stamp.
   */
  public static Change removeValues(Change head, VersionVector since) {
    return !head.isDelete() && since.contains(head.id())
        ? head.withValues(head.schemaVersionId(), null)
        : head;
  }
}
