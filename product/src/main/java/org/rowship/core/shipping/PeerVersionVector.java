package org.rowship.core.shipping;

import java.util.Set;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.VersionVector;

/**
 * What a peer has, or will have if the current link holds: what it stated, what it sent and what
 * was sent to it. Shipping only the rest prevents echoes and duplicates in any topology.
 */
public final class PeerVersionVector {
  private final VersionVector.Builder versionVector;

  public PeerVersionVector(VersionVector stated) {
    versionVector = stated.toBuilder();
  }

  public void add(VersionVector addition) {
    versionVector.add(addition);
  }

  public void add(Segment segment) {
    versionVector.add(segment.origin(), segment.counters());
  }

  public boolean covers(Segment segment) {
    return versionVector.getCounters(segment.origin()).containsAll(segment.counters());
  }

  public VersionVector toVersionVector() {
    return versionVector.build();
  }

  /**
   * Returns the channels in which the peer lacks changes that the log cannot replay. Shipping their
   * later segments would break the origin's order, so they wait for a snapshot transfer.
   */
  public Set<Integer> getChannelsBelowLogStart(VersionVector logStart) {
    return logStart.subtract(toVersionVector()).countByOffice().keySet();
  }
}
