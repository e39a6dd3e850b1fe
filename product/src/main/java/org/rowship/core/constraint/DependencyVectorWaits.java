package org.rowship.core.constraint;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;

/** Decides how long a channel that meets a collision waits for what its origin had applied. */
public final class DependencyVectorWaits {
  /** Lets the applier shrink its batches first, which removes the cycles that batching made. */
  static final Duration CYCLE_TIMEOUT = Duration.ofSeconds(1);

  /** The awaited changes may have been destroyed with the only offices that had them. */
  static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);

  /** A dependency vector that is further ahead than this many counters belongs to a backlog. */
  static final long BACKLOG_COUNT = 500;

  /** How long after its last collision a channel still counts as part of an interleaved backlog. */
  static final Duration INTERLEAVED_LIFETIME = Duration.ofSeconds(10);

  /** What the channel does about its collision. */
  public enum Decision {
    WAIT,
    /** The eviction is provisional until the dependency vector is covered. */
    EVICT
  }

  private record Wait(
      DependencyVector dependencyVector,
      long missingCount,
      long startNanos,
      long progressNanos,
      VersionVector appliedAtProgress) {}

  /**
   * {@code applied} is from the start of a wait for {@code channels} that timed out. Destroyed
   * changes would otherwise cost each later collision that timeout too.
   */
  private record Stall(Set<Integer> channels, VersionVector applied, long lastEvictionNanos) {}

  private final Map<Integer, Wait> waitsByChannel = new HashMap<>();
  private final Map<Integer, Long> interleavedAtNanosByChannel = new HashMap<>();

  private @Nullable Stall stall;
  private IntUnaryOperator getBlockingChannel = IntUnaryOperator.identity();

  /**
   * Adds the waits of token transfers to the search for cycles. {@code operator} returns the
   * channel for which a channel's transfers wait, or its argument.
   */
  public void setBlockingChannels(IntUnaryOperator operator) {
    getBlockingChannel = operator;
  }

  public int getBlockingChannel(int channel) {
    return getBlockingChannel.applyAsInt(channel);
  }

  /** Returns the decision for a batch of {@code channel} alone. */
  public Decision decideWait(
      int channel, DependencyVector dependencyVector, VersionVector applied, long nowNanos) {
    Map<Integer, Long> missingCounts = dependencyVector.getMissingCounts(applied);
    long missingCount = missingCounts.values().stream().mapToLong(Long::longValue).sum();
    if (missingCount == 0) {
      return Decision.EVICT;
    }
    if (stall != null
        && nowNanos - stall.lastEvictionNanos() < INTERLEAVED_LIFETIME.toNanos()
        && stall.channels().containsAll(missingCounts.keySet())
        && dependencyVector
            .getMissingCounts(stall.applied())
            .entrySet()
            .containsAll(missingCounts.entrySet())) {
      stall = new Stall(stall.channels(), stall.applied(), nowNanos);
      return Decision.EVICT;
    }
    Wait previous = waitsByChannel.get(channel);
    long progressNanos = nowNanos;
    VersionVector appliedAtProgress = applied;
    if (previous != null && previous.missingCount() == missingCount) {
      progressNanos = previous.progressNanos();
      appliedAtProgress = previous.appliedAtProgress();
    }
    long startNanos = previous == null ? nowNanos : previous.startNanos();
    waitsByChannel.put(
        channel,
        new Wait(dependencyVector, missingCount, startNanos, progressNanos, appliedAtProgress));
    // Backlogs that depend on each other would meet a new cycle at almost every collision.
    if (missingCount > BACKLOG_COUNT
        && (missingCounts.keySet().stream().anyMatch(awaited -> isInterleaved(awaited, nowNanos))
            || (nowNanos - startNanos >= CYCLE_TIMEOUT.toNanos()
                && findAwaitedChannels(channel, applied).contains(channel)))) {
      interleavedAtNanosByChannel.put(channel, nowNanos);
      return Decision.EVICT;
    }
    if (nowNanos - progressNanos >= STALL_TIMEOUT.toNanos()) {
      stall = new Stall(missingCounts.keySet(), appliedAtProgress, nowNanos);
      return Decision.EVICT;
    }
    // Channels can wait for each other, because joined segments have one dependency vector.
    return nowNanos - progressNanos >= CYCLE_TIMEOUT.toNanos() && isInCycle(channel, applied)
        ? Decision.EVICT
        : Decision.WAIT;
  }

  public void recordCommit(int channel) {
    waitsByChannel.remove(channel);
  }

  private boolean isInterleaved(int channel, long nowNanos) {
    Long interleavedAtNanos = interleavedAtNanosByChannel.get(channel);
    return interleavedAtNanos != null
        && nowNanos - interleavedAtNanos < INTERLEAVED_LIFETIME.toNanos();
  }

  /**
   * Returns whether {@code channel} waits for itself, and for no channel that can still progress.
   */
  private boolean isInCycle(int channel, VersionVector applied) {
    Set<Integer> awaited = findAwaitedChannels(channel, applied);
    return awaited.contains(channel)
        && awaited.stream().noneMatch(other -> getMissingChannels(other, applied).isEmpty());
  }

  /** Returns the channels for which {@code channel} waits, directly or through others. */
  private Set<Integer> findAwaitedChannels(int channel, VersionVector applied) {
    Set<Integer> awaited = new HashSet<>();
    Deque<Integer> unvisited = new ArrayDeque<>(Set.of(channel));
    while (!unvisited.isEmpty()) {
      getMissingChannels(unvisited.remove(), applied).stream()
          .filter(awaited::add)
          .forEach(unvisited::add);
    }
    return awaited;
  }

  private Set<Integer> getMissingChannels(int channel, VersionVector applied) {
    Wait wait = waitsByChannel.get(channel);
    Set<Integer> channels = new HashSet<>(Set.of(getBlockingChannel.applyAsInt(channel)));
    channels.remove(channel);
    if (wait != null) {
      channels.addAll(wait.dependencyVector().getMissingCounts(applied).keySet());
    }
    return channels;
  }
}
