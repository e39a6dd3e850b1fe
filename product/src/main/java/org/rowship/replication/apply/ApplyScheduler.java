package org.rowship.replication.apply;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Mark;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.task.RateLimiter;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.LogEntry;

/**
 * Decides which log entries form the next apply transactions. Channels that are nearly current
 * share a live batch, for which connections are reserved. A channel with a backlog gets batches of
 * its own, several at a time. So does a channel whose last batch failed, one at a time, so that it
 * delays no other. It has no threads or clock, and belongs to its caller's thread.
 */
public final class ApplyScheduler {
  private static final int MAX_LIVE_BATCH_COUNT = 2;
  private static final int BATCH_ROW_COUNT = 1000;

  /** The running batches must fit a survivor space, or wide rows cause full collections. */
  private static final int BATCH_IMAGE_BYTES = 400 << 10;

  /** A channel with more pending changes has a backlog. */
  private static final int BACKLOG_ROW_COUNT = 1000;

  /** A decoded change takes about 400 bytes of heap, however small its image is. */
  private static final int MAX_DECODED_ROW_COUNT = 100_000;

  /** The limits of {@link ApplyChannel#isLookaheadNext}'s batch, which is decoded as a whole. */
  private static final int LOOKAHEAD_ROW_COUNT = 50_000;

  private static final int LOOKAHEAD_IMAGE_BYTES = 8 << 20;

  private static final int STALLED_FAILURE_COUNT = 3;

  /** The log's commits already space the live batches, so this only bounds their rate. */
  private static final double LIVE_INTERVAL_COUNT = 0.5;

  /** Why {@code channel} has made no progress since {@code sinceNanos}. */
  public record Wait(int channel, long sinceNanos, String cause) {}

  private final int maxBacklogBatchCount;
  private final SegmentGate gate;
  private final RateLimiter rateLimiter;
  private final Map<Integer, ApplyChannel> channels = new TreeMap<>();

  /** The channels, starting with the one whose last batch of its own is the oldest. */
  private final Set<ApplyChannel> roundRobin = new LinkedHashSet<>();

  private final List<ScheduledBatch> running = new ArrayList<>();
  private int batchRowCount = BATCH_ROW_COUNT;

  public ApplyScheduler(int maxBacklogBatchCount, SegmentGate gate, long nowNanos) {
    this.maxBacklogBatchCount = maxBacklogBatchCount;
    this.gate = gate;
    rateLimiter = new RateLimiter(this::isCatchingUp, nowNanos);
  }

  /** Smaller batches share fewer keys, and a shared key ends {@link ObservedWriter#writeAhead}. */
  void setHasReplicaTriggers(boolean hasReplicaTriggers) {
    batchRowCount = hasReplicaTriggers ? BATCH_ROW_COUNT / 2 : BATCH_ROW_COUNT;
  }

  public boolean hasChannel(int channel) {
    return channels.containsKey(channel);
  }

  /** Takes a cursor at the channel's committed position. */
  public void addChannel(ChannelCursor cursor, ChangeDeferrer deferrer) {
    ApplyChannel channel = new ApplyChannel(cursor, gate, deferrer);
    channels.put(channel.getId(), channel);
    roundRobin.add(channel);
  }

  /** Returns the batches to start now, in order. The caller reports the result of each. */
  public List<ScheduledBatch> scheduleBatches(VersionVector applied, long nowNanos)
      throws SQLException {
    int firstIndex = running.size();
    if (getLiveDelayNanos(nowNanos) <= 0
        && countRunning(ScheduledBatch::isLive) < MAX_LIVE_BATCH_COUNT) {
      scheduleLiveBatch(applied, nowNanos);
    }
    boolean isScheduled = true;
    while (isScheduled && !isCatchingUp()) {
      isScheduled = scheduleBacklogBatch(applied, nowNanos);
    }
    return List.copyOf(running.subList(firstIndex, running.size()));
  }

  /** Records that {@code batch} has committed, or else rolled back with {@code failure}. */
  public void recordResult(ScheduledBatch batch, @Nullable ApplyFailure failure, long nowNanos) {
    running.remove(batch);
    for (Map.Entry<Integer, ChannelPosition> end : batch.getChannelEnds().entrySet()) {
      ApplyChannel channel = requireNonNull(channels.get(end.getKey()));
      if (failure == null) {
        channel.recordCommit(end.getValue());
      } else {
        channel.recordFailure(batch, failure, nowNanos);
      }
    }
  }

  /** Returns the time until the next live batch may start, which is not positive if it may. */
  public long getLiveDelayNanos(long nowNanos) {
    return rateLimiter.getRemainingNanos(isCatchingUp() ? 1 : LIVE_INTERVAL_COUNT, nowNanos);
  }

  /** Returns whether backlogs occupy all of their connections. */
  public boolean isCatchingUp() {
    return countRunning(batch -> !batch.isLive()) >= maxBacklogBatchCount;
  }

  /** Lets each failed channel retry at once, because the cause may be gone. */
  void cancelRetryDelays(long nowNanos) {
    channels.values().forEach(channel -> channel.cancelRetryDelay(nowNanos));
  }

  public boolean hasFailures() {
    return channels.values().stream().anyMatch(channel -> channel.getFailureCount() > 0);
  }

  /** Returns the position in each channel up to which all entries are applied. */
  public Mark getMark() {
    Map<Integer, ChannelPosition> positions = new HashMap<>();
    channels.forEach((id, channel) -> positions.put(id, channel.getCommittedPosition()));
    return new Mark(positions, VersionVector.EMPTY);
  }

  public List<Wait> getWaits(long nowNanos) {
    return channels.values().stream()
        .map(channel -> channel.getReportedWait(nowNanos))
        .filter(Objects::nonNull)
        .toList();
  }

  private void scheduleLiveBatch(VersionVector applied, long nowNanos) throws SQLException {
    List<LogEntry> entries = new ArrayList<>();
    long freeBytes = ScheduledBatch.MAX_IMAGE_BYTES;
    for (ApplyChannel channel : channels.values()) {
      LogEntry next = channel.isRunning() ? null : channel.peekEntry(applied, nowNanos);
      if (next != null && !needsOwnBatch(channel, next) && freeBytes > 0) {
        for (LogEntry entry :
            channel.takeEntries(applied, BACKLOG_ROW_COUNT, ScheduledBatch.MAX_IMAGE_BYTES / 8)) {
          entries.add(entry);
          freeBytes -= entry.segment().imageBytes();
        }
      }
    }
    if (!entries.isEmpty()) {
      rateLimiter.recordStart(nowNanos);
      running.add(
          new ScheduledBatch(entries, true, /* isLookahead= */ false, LockPolicy.SHORT_TIMEOUT));
    }
  }

  /** Returns false if no channel can start a batch of its own. */
  private boolean scheduleBacklogBatch(VersionVector applied, long nowNanos) throws SQLException {
    for (ApplyChannel channel : roundRobin) {
      LogEntry next = channel.peekEntry(applied, nowNanos);
      if (next == null
          || !needsOwnBatch(channel, next)
          || waitsForStream(channel, next)
          || waitsForMemory(next)
          || waitsForLookahead(channel)) {
        continue;
      }
      LockPolicy policy = channel.getLockPolicy(next, nowNanos);
      // One connection stays free of long lock waits, for the channels that need no locked row.
      if (policy.isQueued()
          && countRunning(batch -> batch.getLockPolicy().isQueued()) >= maxBacklogBatchCount - 1) {
        continue;
      }
      // Many channels can collide until one backlog is applied. Their retries must not starve it.
      if (!policy.isQueued()
          && channel.getFailureCount() >= STALLED_FAILURE_COUNT
          && isRetryDelayingBacklog(applied, nowNanos)) {
        continue;
      }
      // Smaller batches isolate a failing transaction. A lock that took a wait serves a full one.
      int shift = policy.isQueued() ? 0 : Math.min(30, 2 * channel.getFailureCount());
      boolean isLookahead = channel.isLookaheadNext() && !ScheduledBatch.isStreamed(next.segment());
      List<LogEntry> entries =
          isLookahead
              ? channel.takeEntries(applied, LOOKAHEAD_ROW_COUNT, LOOKAHEAD_IMAGE_BYTES)
              : channel.takeEntries(
                  applied, Math.max(1, batchRowCount >> shift), BATCH_IMAGE_BYTES);
      running.add(new ScheduledBatch(entries, false, isLookahead, policy));
      roundRobin.remove(channel);
      roundRobin.add(channel);
      return true;
    }
    return false;
  }

  /** A transaction is never split, so it can have many times the rows of a batch. */
  private boolean waitsForMemory(LogEntry next) {
    return next.segment().rowCount() > BATCH_ROW_COUNT
        && !ScheduledBatch.isStreamed(next.segment())
        && running.stream().mapToLong(ScheduledBatch::getDecodedRowCount).sum()
            > MAX_DECODED_ROW_COUNT;
  }

  /**
   * Returns whether a stalled channel has a connection, while a backlog without failures could use
   * one.
   */
  private boolean isRetryDelayingBacklog(VersionVector applied, long nowNanos) throws SQLException {
    boolean hasRetry = false;
    boolean hasBacklog = false;
    for (ApplyChannel channel : channels.values()) {
      hasRetry |= channel.isRunning() && channel.getFailureCount() >= STALLED_FAILURE_COUNT;
      if (channel.getFailureCount() == 0 && channel.getPendingRowCount() > BACKLOG_ROW_COUNT) {
        LogEntry next = channel.peekEntry(applied, nowNanos);
        hasBacklog |= next != null && !waitsForStream(channel, next);
      }
    }
    return hasRetry && hasBacklog;
  }

  /** Only one lookahead batch is in memory at a time. */
  private boolean waitsForLookahead(ApplyChannel channel) {
    return channel.isLookaheadNext()
        && channels.values().stream()
            .anyMatch(other -> other.isLookaheadNext() && other.isRunning());
  }

  /** Only one stream runs at a time, and nothing else of its channel. */
  private boolean waitsForStream(ApplyChannel channel, LogEntry next) {
    return countRunning(
            batch ->
                batch.isStreamed()
                    && (ScheduledBatch.isStreamed(next.segment())
                        || batch.getChannelEnds().containsKey(channel.getId())))
        > 0;
  }

  private static boolean needsOwnBatch(ApplyChannel channel, LogEntry next) {
    return channel.getFailureCount() > 0
        || channel.getPendingRowCount() > BACKLOG_ROW_COUNT
        || next.segment().chunkedPayload() != null;
  }

  private int countRunning(Predicate<ScheduledBatch> condition) {
    int batchCount = 0;
    for (ScheduledBatch batch : running) {
      batchCount += condition.test(batch) ? 1 : 0;
    }
    return batchCount;
  }
}
