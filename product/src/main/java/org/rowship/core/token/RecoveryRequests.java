package org.rowship.core.token;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.rowship.core.topology.Topology;

/**
 * Decides when a suspended office asks for each {@link RecoveryReport}. If all offices start
 * together, each needs the reports of all others, and each first answer makes all earlier ones
 * obsolete. So requests have a budget, which is small at an office without children. That office
 * needs no distant reports once the parents have resumed. See journal/many-offices.md.
 */
public final class RecoveryRequests {
  private static final long INTERVAL_NANOS = 1_000_000_000;

  /** The requests in each interval at an office with children. */
  private static final int PARENT_BUDGET = 128;

  /** The requests in each interval that all offices without children share. */
  private static final int TOTAL_LEAF_BUDGET = 512;

  /** A distant office is asked again after one interval for each this many offices. */
  private static final int OFFICES_PER_INTERVAL = 16;

  private final int officeId;
  private final Map<Integer, Long> requestNanosById = new HashMap<>();

  /** The offices whose last request is not obsolete. */
  private final Set<Integer> requestedIds = new HashSet<>();

  private long intervalStartNanos;
  private int spentCount;

  public RecoveryRequests(int officeId, long nowNanos) {
    this.officeId = officeId;
    intervalStartNanos = nowNanos;
  }

  /** Makes each office due, because the answers to all earlier requests no longer count. */
  public void markObsolete() {
    requestedIds.clear();
  }

  /**
   * Returns those of {@code neededIds} to ask now. One that has answered is asked again too, since
   * it can restart or resume. Beside the budget, the head office and each possible neighbor are
   * asked once in each interval.
   */
  public List<Integer> takeDueIds(Set<Integer> neededIds, Topology topology, long nowNanos) {
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      intervalStartNanos = nowNanos;
      spentCount = 0;
    }
    Set<Integer> nearIds = new HashSet<>(topology.getCandidateNeighborIds(officeId));
    nearIds.add(topology.getHead().id());
    int officeCount = topology.getActiveOffices().size();
    long distantIntervalNanos = INTERVAL_NANOS * Math.max(1, officeCount / OFFICES_PER_INTERVAL);
    int budget =
        topology.listChildren(officeId).stream().anyMatch(child -> !child.retired())
            ? PARENT_BUDGET
            : Math.max(1, TOTAL_LEAF_BUDGET / officeCount);
    List<Integer> candidateIds = new ArrayList<>(new TreeSet<>(neededIds));
    candidateIds.sort(Comparator.comparingLong(id -> -getAgeNanos(id, nowNanos)));
    List<Integer> dueIds = new ArrayList<>();
    for (int id : candidateIds) {
      long ageNanos = getAgeNanos(id, nowNanos);
      if (nearIds.contains(id) && ageNanos >= INTERVAL_NANOS) {
        dueIds.add(id);
      } else if (spentCount < budget
          && (!requestedIds.contains(id) || ageNanos >= distantIntervalNanos)) {
        spentCount++;
        dueIds.add(id);
      }
    }
    dueIds.forEach(id -> requestNanosById.put(id, nowNanos));
    requestedIds.addAll(dueIds);
    return dueIds;
  }

  private long getAgeNanos(int id, long nowNanos) {
    Long requestNanos = requestNanosById.get(id);
    return requestNanos == null ? Long.MAX_VALUE : nowNanos - requestNanos;
  }
}
