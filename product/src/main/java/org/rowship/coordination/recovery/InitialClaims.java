package org.rowship.coordination.recovery;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.task.Deadline;

/**
 * The changes of this office's earlier incarnations that each neighbor had before this session
 * shipped anything to it. A neighbor that had changes which this office had lost has the history
 * that continued, so its samples prove a backup's last changes to all neighbors.
 */
final class InitialClaims {
  /** A neighbor may be offline for days, so it is awaited only until it could have reconnected. */
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(30);

  /** This office's state at the session's first hello. */
  private record InitialState(VersionVector logged, Set<Integer> neighborIds, Deadline deadline) {}

  private final Map<Integer, VersionVector> claimsByPeerId = new HashMap<>();
  private @Nullable InitialState initial;

  /** Only the first call's {@code logged} and {@code neighborIds} are used. */
  synchronized void recordHello(
      int peerId, VersionVector claimed, VersionVector logged, Collection<Integer> neighborIds) {
    if (initial == null) {
      initial =
          new InitialState(logged, Set.copyOf(neighborIds), Deadline.after(CONNECTION_TIMEOUT));
    }
    // A later neighbor can have got this session's changes through another office.
    if (initial.neighborIds().contains(peerId)) {
      claimsByPeerId.putIfAbsent(peerId, claimed);
    }
  }

  /** Returns the claims that include lost changes, by the neighbor's ID. */
  synchronized Map<Integer, VersionVector> getContinuedHistories() {
    InitialState state = initial;
    return state == null
        ? Map.of()
        : Map.copyOf(
            Maps.filterValues(claimsByPeerId, claims -> !state.logged().containsAll(claims)));
  }

  /**
   * Returns whether this office has lost changes, and a neighbor that may have them can still
   * connect. Those in {@code answeredIds} have been asked for samples.
   */
  synchronized boolean isNeighborAwaited(Set<Integer> answeredIds) {
    Set<Integer> continuedIds = getContinuedHistories().keySet();
    return initial != null
        && !initial.deadline().isExpired()
        && !continuedIds.isEmpty()
        && !(claimsByPeerId.keySet().containsAll(initial.neighborIds())
            && answeredIds.containsAll(continuedIds));
  }
}
