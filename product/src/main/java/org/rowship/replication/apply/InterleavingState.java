package org.rowship.replication.apply;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;

/** What recent failures say about how the {@link CausalBatcher} should form batches. */
final class InterleavingState {
  private static final Duration MIN_DURATION = Duration.ofSeconds(2);
  private static final Duration MAX_DURATION = Duration.ofSeconds(32);

  /** A wait that begins this soon after the last period doubles the next one. */
  private static final Duration REPETITION_INTERVAL = Duration.ofSeconds(8);

  private static final int MAX_FAILURE_COUNT = 8;

  private final Set<Integer> channels = new HashSet<>();
  private long durationNanos;
  private long endNanos;
  private int failureCount;

  InterleavingState(long nowNanos) {
    endNanos = nowNanos;
  }

  /**
   * Returns whether batches follow dependency vectors. They then write the tables with unique
   * values one at a time, so a rare collision must not slow a whole backlog.
   */
  boolean followsDependencyVectors(long nowNanos) {
    return nowNanos - endNanos < 0;
  }

  /** Returns whether {@code channel} has waited in this period, and has not been current since. */
  boolean hasChannel(int channel) {
    return channels.contains(channel);
  }

  void removeEndedChannels(IntPredicate isCurrent, long nowNanos) {
    channels.removeIf(channel -> !followsDependencyVectors(nowNanos) || isCurrent.test(channel));
  }

  /** Records that {@code channel} has begun to wait for its dependency vector. */
  void recordWait(int channel, long nowNanos) {
    channels.add(channel);
    if (!followsDependencyVectors(nowNanos)) {
      durationNanos =
          durationNanos > 0 && nowNanos - endNanos < REPETITION_INTERVAL.toNanos()
              ? Math.min(2 * durationNanos, MAX_DURATION.toNanos())
              : MIN_DURATION.toNanos();
    }
    endNanos = nowNanos + durationNanos;
  }

  void recordResult(ScheduledBatch batch, boolean hasCommitted) {
    if (hasCommitted) {
      failureCount = Math.max(0, failureCount - 1);
    } else if (batch.getChannelEnds().size() > 1) {
      failureCount = Math.min(MAX_FAILURE_COUNT, failureCount + 1);
    }
  }

  /** Smaller batches isolate a failing transaction, so that it delays no other channel. */
  CausalBatcher.Limit reduceLimit(long rowCount, long imageBytes) {
    return new CausalBatcher.Limit(Math.max(1, rowCount >> (2 * failureCount)), imageBytes);
  }
}
