package org.rowship.core.token;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.Topology;

/**
 * Finds the offices that can have a change which a suspended office's disk has lost. Such a change
 * left over a current or former link, and a resumed office has every change that it ever received.
 * So the search follows links until it meets resumed offices. It also starts at the head office,
 * because no other office can state that the list of moves is complete.
 */
public record RecoveryScope(Topology topology, List<OfficeMove> moves) {
  /**
   * Returns the other active offices whose version vector {@code officeId} must apply. The result
   * can grow with {@code reports}, which must include the one of {@code officeId}.
   */
  public Set<Integer> findRequiredIds(int officeId, Map<Integer, RecoveryReport> reports) {
    Set<Integer> visitedIds = new HashSet<>();
    Set<Integer> requiredIds = new TreeSet<>();
    Deque<Integer> queue = new ArrayDeque<>(List.of(officeId, topology.getHead().id()));
    while (!queue.isEmpty()) {
      int id = queue.remove();
      Office office = topology.findOffice(id);
      if (office == null || !visitedIds.add(id)) {
        continue;
      }
      RecoveryReport report = reports.get(id);
      if (office.retired()) {
        queue.addAll(findLinkedIds(id, Set.of()));
      } else {
        requiredIds.add(id);
        if (report != null && !report.isResumed()) {
          queue.addAll(findLinkedIds(id, report.settledMoveIds()));
        }
      }
    }
    requiredIds.remove(officeId);
    return requiredIds;
  }

  /**
   * Returns the current and former neighbors of {@code officeId}. One unsettled move of an office
   * includes all its former parents, because a restored head office can fork their sequence.
   */
  private Set<Integer> findLinkedIds(int officeId, Set<Long> settledMoveIds) {
    Set<Integer> movedIds =
        moves.stream()
            .filter(move -> !settledMoveIds.contains(move.id()))
            .map(OfficeMove::officeId)
            .collect(Collectors.toSet());
    Set<Integer> linkedIds = new HashSet<>(topology.getNeighborIds(officeId));
    for (OfficeMove move : moves) {
      if (movedIds.contains(move.officeId())) {
        List<Integer> parentIds = List.of(move.oldParentId(), move.newParentId());
        if (move.officeId() == officeId) {
          linkedIds.addAll(parentIds);
        } else if (parentIds.contains(officeId)) {
          linkedIds.add(move.officeId());
        }
      }
    }
    return linkedIds;
  }
}
