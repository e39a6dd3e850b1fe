package org.rowship.core.token;

import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;

/**
 * Finds the offices that can have a change which a suspended office's disk has lost. Such a change
 * left over a current or former link, which includes each pair of an office and a fallback because
 * an old disk has forgotten which were used. And a resumed office has every change that it ever
 * received. So the search follows links until it meets resumed offices. It also starts at the head
 * office, because no other office can state that the list of moves is complete.
 */
public record RecoveryScope(Topology topology, List<OfficeMove> moves) {
  /**
   * Compares {@code applied} with the reports. The tokens of {@code officeId} wait only for the
   * changes of its {@link AssumedAuthority}.
   */
  public RecoveryProgress getProgress(
      int officeId, Map<Integer, RecoveryReport> reports, VersionVector applied) {
    AssumedAuthority authority = new AssumedAuthority(officeId, topology);
    List<Integer> pendingIds = new ArrayList<>();
    Set<Integer> awaitedIds = findAwaitedIds(officeId, reports);
    boolean isCaughtUp = true;
    for (int id : findRequiredIds(officeId, reports)) {
      RecoveryReport report = reports.get(id);
      isCaughtUp &= report != null && applied.containsAll(report.versionVector());
      if (awaitedIds.contains(id)
          && (report == null || !authority.isCurrent(report.versionVector(), applied))) {
        pendingIds.add(id);
      }
    }
    // An office behind a pending neighbor may only be unreachable through it.
    List<Integer> neighborIds =
        pendingIds.stream().filter(topology.getNeighborIds(officeId)::contains).toList();
    return new RecoveryProgress(neighborIds.isEmpty() ? pendingIds : neighborIds, isCaughtUp);
  }

  /**
   * Returns the other active offices whose version vector {@code officeId} must apply. The result
   * can grow with {@code reports}, which must include the one of {@code officeId}.
   */
  public Set<Integer> findRequiredIds(int officeId, Map<Integer, RecoveryReport> reports) {
    return searchOffices(
        officeId, List.of(officeId, topology.getHead().id()), reports, RecoveryReport::isResumed);
  }

  /**
   * Returns the required offices that the tokens wait for. The search for the head office's changes
   * ends at an office that has those, even if it still waits for an offline neighbor itself.
   */
  private Set<Integer> findAwaitedIds(int officeId, Map<Integer, RecoveryReport> reports) {
    int headId = topology.getHead().id();
    Set<Integer> awaitedIds =
        searchOffices(officeId, List.of(headId), reports, RecoveryReport::hasHeadChanges);
    if (officeId != headId) {
      awaitedIds.addAll(
          searchOffices(officeId, List.of(officeId), reports, RecoveryReport::isResumed));
    }
    return awaitedIds;
  }

  /**
   * Adds the changes of {@code officeId} in {@code reports} to {@code earlierChanges}. The head
   * office counts as unanswered only if no resumed office is on the path to it.
   */
  public OwnChangeReport collectOwnChanges(
      int officeId, Map<Integer, RecoveryReport> reports, VersionVector earlierChanges) {
    VersionVector changes = earlierChanges;
    for (Map.Entry<Integer, RecoveryReport> entry : reports.entrySet()) {
      if (entry.getKey() != officeId) {
        changes = changes.union(entry.getValue().versionVector().filterOffice(officeId));
      }
    }
    Set<Integer> unansweredIds =
        searchOffices(officeId, List.of(officeId), reports, RecoveryReport::isResumed);
    unansweredIds.removeAll(reports.keySet());
    return new OwnChangeReport(
        changes,
        unansweredIds,
        Set.copyOf(Maps.filterValues(reports, RecoveryReport::isResumed).keySet()));
  }

  private Set<Integer> searchOffices(
      int officeId,
      List<Integer> startIds,
      Map<Integer, RecoveryReport> reports,
      Predicate<RecoveryReport> endsSearch) {
    Set<Integer> visitedIds = new HashSet<>();
    Set<Integer> requiredIds = new TreeSet<>();
    Deque<Integer> queue = new ArrayDeque<>(startIds);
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
        if (report != null && !endsSearch.test(report)) {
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
    linkedIds.addAll(findFallbackLinkedIds(officeId, settledMoveIds));
    return linkedIds;
  }

  /** A pair ends when its row is replaced, or when one of its offices is retired. */
  private Set<Integer> findFallbackLinkedIds(int officeId, Set<Long> settledIds) {
    Set<Integer> linkedIds = new HashSet<>();
    for (FallbackRow row : topology.fallbacks().getRowsNaming(officeId)) {
      if (settledIds.contains(row.id()) && topology.fallbacks().isReplaced(row)) {
        continue;
      }
      if (row.officeId() == officeId) {
        linkedIds.addAll(row.fallbackIds());
      } else if (row.fallbackIds().contains(officeId)) {
        linkedIds.add(row.officeId());
      }
    }
    moves.stream()
        .filter(move -> move.newParentId() == Office.NONE && settledIds.contains(move.id()))
        .forEach(retirement -> linkedIds.remove(retirement.officeId()));
    return linkedIds;
  }
}
