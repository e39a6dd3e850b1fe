package org.rowship.core.shipping;

import java.util.Set;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.segment.Segment;

/**
 * What a peer has, or will have if the current link holds: what it stated, what it sent and what
 * was sent to it. Shipping only the rest prevents echoes and duplicates in any topology.
 */
public final class PeerKnowledge {
  private final Knowledge.Builder knowledge;

  public PeerKnowledge(Knowledge stated) {
    knowledge = stated.toBuilder();
  }

  public void add(Knowledge addition) {
    knowledge.add(addition);
  }

  public void add(Segment segment) {
    knowledge.add(segment.origin(), segment.counters());
  }

  public boolean covers(Segment segment) {
    return knowledge.getCounters(segment.origin()).containsAll(segment.counters());
  }

  public Knowledge toKnowledge() {
    return knowledge.build();
  }

  /**
   * Returns the lanes in which the peer lacks changes that the log cannot replay. Shipping their
   * later segments would break the origin's order, so they wait for a state transfer.
   */
  public Set<Integer> getLanesBelowFloor(Knowledge floor) {
    return floor.subtract(toKnowledge()).countByOffice().keySet();
  }
}
