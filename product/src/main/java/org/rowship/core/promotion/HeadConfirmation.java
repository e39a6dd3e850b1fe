package org.rowship.core.promotion;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.topology.Topology;

/**
 * Decides whether a head office whose database has started is still the head office. A promotion
 * fences all its children, so any of them that admits it proves that, unless that child's disk is
 * old. Thread-safe.
 */
public final class HeadConfirmation {
  private final Map<Integer, Boolean> isDiskCurrentById = new HashMap<>();

  /**
   * {@code isDiskCurrent} is false if the linked office {@code childId} has a sign of a restore.
   */
  public synchronized void recordAnswer(int childId, boolean isDiskCurrent) {
    isDiskCurrentById.put(childId, isDiskCurrent);
  }

  /** If all children have admitted it, the successor would be one of them. */
  public synchronized boolean isConfirmed(Topology topology) {
    List<Integer> childIds = topology.getNeighborIds(topology.getHead().id());
    return isDiskCurrentById.keySet().containsAll(childIds)
        || childIds.stream().anyMatch(id -> isDiskCurrentById.getOrDefault(id, false));
  }

  /** Returns the children that can end the wait, if only restored ones have answered. */
  public synchronized List<Integer> getAwaitedIds(Topology topology) {
    return isDiskCurrentById.isEmpty() || isConfirmed(topology)
        ? List.of()
        : topology.getNeighborIds(topology.getHead().id()).stream()
            .filter(id -> !isDiskCurrentById.containsKey(id))
            .toList();
  }
}
