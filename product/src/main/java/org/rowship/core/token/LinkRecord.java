package org.rowship.core.token;

import java.util.Set;
import org.rowship.core.version.VersionVector;

/**
 * Tells a restored database that an offline neighbor has none of the changes that it has lost. The
 * office's directory keeps it. Each new link creates a history marker, which outdates the record.
 *
 * @param markerCount the number of the office's own markers
 * @param openIds the offices with a link, read after {@code markerCount}
 * @param ownChanges includes all that the office has shipped to an office that is not in {@code
 *     openIds}
 * @param writtenAtMillis tells the file from a restored copy, whose status has changed later
 */
public record LinkRecord(
    long markerCount, Set<Integer> openIds, VersionVector ownChanges, long writtenAtMillis) {
  /**
   * Returns whether {@code applied} has each own change that can have left the office.
   *
   * @param earlierMarkerCount the number of its known markers from before this session
   */
  public boolean provesOwnChanges(
      long earlierMarkerCount, OwnChangeReport report, VersionVector applied) {
    return earlierMarkerCount <= markerCount
        && report.caughtUpIds().containsAll(openIds)
        && applied.containsAll(ownChanges.union(report.changes()));
  }
}
