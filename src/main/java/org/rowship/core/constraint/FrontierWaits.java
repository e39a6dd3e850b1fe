package org.rowship.core.constraint;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.rowship.core.knowledge.Frontier;
import org.rowship.core.knowledge.Knowledge;

/** Decides how long a lane that meets a collision waits for what its origin had applied. */
public final class FrontierWaits {
  /** Lets the applier shrink its batches first, which removes the cycles that batching made. */
  static final Duration CYCLE_TIMEOUT = Duration.ofSeconds(1);

  /** The awaited changes may have been destroyed with the only offices that had them. */
  static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);

  /** What the lane does about its collision. */
  public enum Decision {
    WAIT,
    /** Lanes wait for each other, because merged segments have the frontier of their last part. */
    EVICT_UNREPORTED,
    EVICT
  }

  private record Wait(Frontier frontier, long missingCount, long progressNanos) {}

  private final Map<Integer, Wait> waitsByLane = new HashMap<>();

  /** Returns the decision for a batch of {@code lane} alone. */
  public Decision decide(int lane, Frontier frontier, Knowledge applied, long nowNanos) {
    long missingCount =
        frontier.getMissingCounts(applied).values().stream().mapToLong(Long::longValue).sum();
    if (missingCount == 0) {
      return Decision.EVICT;
    }
    Wait previous = waitsByLane.get(lane);
    long progressNanos =
        previous != null && previous.missingCount() == missingCount
            ? previous.progressNanos()
            : nowNanos;
    waitsByLane.put(lane, new Wait(frontier, missingCount, progressNanos));
    if (nowNanos - progressNanos >= STALL_TIMEOUT.toNanos()) {
      return Decision.EVICT;
    }
    return nowNanos - progressNanos >= CYCLE_TIMEOUT.toNanos() && isInCycle(lane, applied)
        ? Decision.EVICT_UNREPORTED
        : Decision.WAIT;
  }

  public void recordCommit(int lane) {
    waitsByLane.remove(lane);
  }

  /** Returns whether {@code lane} waits for itself, and for no lane that can still progress. */
  private boolean isInCycle(int lane, Knowledge applied) {
    Set<Integer> awaited = new HashSet<>();
    Deque<Integer> unvisited = new ArrayDeque<>(Set.of(lane));
    while (!unvisited.isEmpty()) {
      Wait wait = waitsByLane.get(unvisited.remove());
      if (wait == null || wait.frontier().isCoveredBy(applied)) {
        return false;
      }
      for (int next : wait.frontier().getMissingCounts(applied).keySet()) {
        if (awaited.add(next)) {
          unvisited.add(next);
        }
      }
    }
    return awaited.contains(lane);
  }
}
