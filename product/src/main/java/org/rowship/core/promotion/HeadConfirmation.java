package org.rowship.core.promotion;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.topology.Topology;

/**
 * Decides whether a head office whose database has started is still the head office. A promotion
 * fences each office that can have a link to it, so any office that admits it proves that, unless
 * that office's disk is old. Thread-safe.
 */
public final class HeadConfirmation {
  private final Map<Integer, Boolean> isDiskCurrentById = new HashMap<>();
  private Set<Integer> invitedIds = Set.of();

  /** {@code isDiskCurrent} is false if the linked office has a sign of a restore. */
  public synchronized void recordAnswer(int officeId, boolean isDiskCurrent) {
    isDiskCurrentById.put(officeId, isDiskCurrent);
  }

  /** Sets the offices that have never connected, and so cannot be the successor. */
  public synchronized void setInvitedIds(Collection<Integer> officeIds) {
    invitedIds = Set.copyOf(officeIds);
  }

  /** If all children have admitted it, the successor would be one of them. */
  public synchronized boolean isConfirmed(Topology topology) {
    return isDiskCurrentById.containsValue(true) || listSilentIds(topology).isEmpty();
  }

  /** Returns the children that can end the wait, if only restored offices have answered. */
  public synchronized List<Integer> getAwaitedIds(Topology topology) {
    return isDiskCurrentById.isEmpty() || isConfirmed(topology)
        ? List.of()
        : listSilentIds(topology);
  }

  private List<Integer> listSilentIds(Topology topology) {
    return topology.getNeighborIds(topology.getHead().id()).stream()
        .filter(id -> !isDiskCurrentById.containsKey(id) && !invitedIds.contains(id))
        .toList();
  }
}
