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

  /** A frontier that is further ahead than this many counters belongs to a backlog. */
  static final long BACKLOG_COUNT = 500;

  /** How long after its last collision a lane still counts as part of an interleaved backlog. */
  static final Duration INTERLEAVED_LIFETIME = Duration.ofSeconds(10);

  /** What the lane does about its collision. */
  public enum Decision {
    WAIT,
    /** Lanes wait for each other, because merged segments have the frontier of their last part. */
    EVICT_UNREPORTED,
    EVICT
  }

  private record Wait(Frontier frontier, long missingCount, long startNanos, long progressNanos) {}

  private final Map<Integer, Wait> waitsByLane = new HashMap<>();
  private final Map<Integer, Long> interleavedAtNanosByLane = new HashMap<>();

  /** Returns the decision for a batch of {@code lane} alone. */
  public Decision decide(int lane, Frontier frontier, Knowledge applied, long nowNanos) {
    Map<Integer, Long> missingCounts = frontier.getMissingCounts(applied);
    long missingCount = missingCounts.values().stream().mapToLong(Long::longValue).sum();
    if (missingCount == 0) {
      return Decision.EVICT;
    }
    Wait previous = waitsByLane.get(lane);
    long progressNanos =
        previous != null && previous.missingCount() == missingCount
            ? previous.progressNanos()
            : nowNanos;
    long startNanos = previous == null ? nowNanos : previous.startNanos();
    waitsByLane.put(lane, new Wait(frontier, missingCount, startNanos, progressNanos));
    // Backlogs that depend on each other would meet a new cycle at almost every collision.
    if (missingCount > BACKLOG_COUNT
        && (missingCounts.keySet().stream().anyMatch(awaited -> isInterleaved(awaited, nowNanos))
            || (nowNanos - startNanos >= CYCLE_TIMEOUT.toNanos()
                && findAwaitedLanes(lane, applied).contains(lane)))) {
      interleavedAtNanosByLane.put(lane, nowNanos);
      return Decision.EVICT_UNREPORTED;
    }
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

  private boolean isInterleaved(int lane, long nowNanos) {
    Long interleavedAtNanos = interleavedAtNanosByLane.get(lane);
    return interleavedAtNanos != null
        && nowNanos - interleavedAtNanos < INTERLEAVED_LIFETIME.toNanos();
  }

  /** Returns whether {@code lane} waits for itself, and for no lane that can still progress. */
  private boolean isInCycle(int lane, Knowledge applied) {
    Set<Integer> awaited = findAwaitedLanes(lane, applied);
    return awaited.contains(lane)
        && awaited.stream().noneMatch(other -> getMissingLanes(other, applied).isEmpty());
  }

  /** Returns the lanes for which {@code lane} waits, directly or through others. */
  private Set<Integer> findAwaitedLanes(int lane, Knowledge applied) {
    Set<Integer> awaited = new HashSet<>();
    Deque<Integer> unvisited = new ArrayDeque<>(Set.of(lane));
    while (!unvisited.isEmpty()) {
      getMissingLanes(unvisited.remove(), applied).stream()
          .filter(awaited::add)
          .forEach(unvisited::add);
    }
    return awaited;
  }

  private Set<Integer> getMissingLanes(int lane, Knowledge applied) {
    Wait wait = waitsByLane.get(lane);
    return wait == null ? Set.of() : wait.frontier().getMissingCounts(applied).keySet();
  }
}
