package org.rowship.replication.apply;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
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
 * share live batches, for which connections are reserved. A channel with a backlog gets batches of
 * its own, several at a time, and short backlogs go first. So does a channel whose last batch
 * failed, one at a time, so that it delays no other. It has no threads or clock, and belongs to its
 * caller's thread.
 */
public final class ApplyScheduler {
  private static final int RESERVED_LIVE_BATCH_COUNT = 2;

  /** Live changes are divided among connections if each gets this many. */
  private static final int MIN_DIVIDED_ROW_COUNT = 200;

  private static final int BATCH_ROW_COUNT = 1000;

  /** The running batches must fit a survivor space, or wide rows cause full collections. */
  private static final int BATCH_IMAGE_BYTES = 400 << 10;

  /** A channel with more pending changes has a backlog. */
  private static final int BACKLOG_ROW_COUNT = 1000;

  /** A channel with at most this many pending changes is late, and precedes longer backlogs. */
  private static final int MAX_LATE_ROW_COUNT = 20_000;

  /** A decoded change takes about 400 bytes of heap, however small its image is. */
  private static final int MAX_DECODED_ROW_COUNT = 100_000;

  /** The limits of {@link ApplyChannel#isLookaheadNext}'s batch, which is decoded as a whole. */
  private static final int LOOKAHEAD_ROW_COUNT = 50_000;

  private static final int LOOKAHEAD_IMAGE_BYTES = 8 << 20;

  /**
   * The limits of a batch whose entries need each other. Those that run have up to 2.5 times as
   * much.
   */
  private static final int CYCLE_ROW_COUNT = 32_000;

  private static final int CYCLE_IMAGE_BYTES = 4 << 20;

  private static final int STALLED_FAILURE_COUNT = 3;

  /** The log's commits already space the live batches, so this only bounds their rate. */
  private static final double LIVE_INTERVAL_COUNT = 0.5;

  /** Why {@code channel} has made no progress since {@code sinceNanos}. */
  public record Wait(int channel, long sinceNanos, String cause, boolean needsMigration) {
    public Wait(int channel, long sinceNanos, String cause) {
      this(channel, sinceNanos, cause, false);
    }
  }

  private final int maxBacklogBatchCount;
  private final SegmentGate gate;
  private final RateLimiter rateLimiter;
  private final Map<Integer, ApplyChannel> channels = new TreeMap<>();

  /** The channels, starting with the one whose last batch of its own is the oldest. */
  private final Set<ApplyChannel> roundRobin = new LinkedHashSet<>();

  private final List<ScheduledBatch> running = new ArrayList<>();
  private final InterleavingState interleaving;
  private @Nullable DependencyReader dependencyReader;
  private int batchRowCount = BATCH_ROW_COUNT;
  private int throttledBatchCount;
  private long longBacklogBatchCount;

  public ApplyScheduler(int maxBacklogBatchCount, SegmentGate gate, long nowNanos) {
    this.maxBacklogBatchCount = maxBacklogBatchCount;
    throttledBatchCount = maxBacklogBatchCount;
    this.gate = gate;
    interleaving = new InterleavingState(nowNanos);
    rateLimiter = new RateLimiter(this::isCatchingUp, nowNanos);
  }

  /** Without a reader, each backlog is applied regardless of the others. */
  public void setDependencyReader(DependencyReader reader) {
    dependencyReader = reader;
  }

  /** Smaller batches share fewer keys, and a shared key ends {@link ObservedWriter#writeAhead}. */
  void setHasReplicaTriggers(boolean hasReplicaTriggers) {
    batchRowCount = hasReplicaTriggers ? BATCH_ROW_COUNT / 2 : BATCH_ROW_COUNT;
  }

  /** Limits the batches of long backlogs. Late channels and retries can use all connections. */
  void setThrottledBatchCount(int batchCount) {
    throttledBatchCount = batchCount;
  }

  /** Returns how many batches of long backlogs have started. */
  long getLongBacklogBatchCount() {
    return longBacklogBatchCount;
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

  /**
   * Passes the batches to start now to {@code starter}, in order. It gets the live ones before any
   * backlog is read. The caller reports the result of each.
   */
  public void scheduleBatches(
      VersionVector applied, long nowNanos, Consumer<ScheduledBatch> starter) throws SQLException {
    interleaving.removeEndedChannels(id -> requireNonNull(channels.get(id)).isCurrent(), nowNanos);
    if (getLiveDelayNanos(nowNanos) <= 0) {
      for (ScheduledBatch batch : createLiveBatches(applied, nowNanos)) {
        running.add(batch);
        starter.accept(batch);
      }
    }
    while (countRunning(batch -> !batch.isLive()) < maxBacklogBatchCount
        && countFreeConnections() > 0) {
      ScheduledBatch batch = createOwnBatch(applied, nowNanos);
      if (batch == null) {
        return;
      }
      running.add(batch);
      starter.accept(batch);
    }
  }

  /** Records that {@code batch} has committed, or else rolled back with {@code failure}. */
  public void recordResult(ScheduledBatch batch, @Nullable ApplyFailure failure, long nowNanos) {
    running.remove(batch);
    if (batch.isOrdered()) {
      interleaving.recordResult(batch, failure == null);
    }
    for (Map.Entry<Integer, ChannelPosition> end : batch.getChannelEnds().entrySet()) {
      ApplyChannel channel = requireNonNull(channels.get(end.getKey()));
      if (failure == null) {
        channel.recordCommit(end.getValue());
      } else {
        boolean wasWaiting = channel.awaitsDependencies();
        channel.recordFailure(batch, failure, nowNanos);
        if (channel.awaitsDependencies() && !wasWaiting) {
          interleaving.recordWait(channel.getId(), nowNanos);
        }
      }
    }
  }

  /** Returns the time until the next live batch may start, which is not positive if it may. */
  public long getLiveDelayNanos(long nowNanos) {
    return rateLimiter.getRemainingNanos(isCatchingUp() ? 1 : LIVE_INTERVAL_COUNT, nowNanos);
  }

  /** Returns whether backlogs occupy all of their connections. */
  public boolean isCatchingUp() {
    return countRunning(batch -> !batch.isLive()) >= throttledBatchCount;
  }

  /** Lets each failed channel retry at once, because the cause may be gone. */
  void cancelRetryDelays(long nowNanos) {
    channels.values().forEach(channel -> channel.cancelRetryDelay(nowNanos));
  }

  /** See {@link ApplyChannel#needsPolling}. */
  public boolean needsPolling(long nowNanos) {
    return channels.values().stream().anyMatch(channel -> channel.needsPolling(nowNanos));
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

  private int countFreeConnections() {
    return maxBacklogBatchCount + RESERVED_LIVE_BATCH_COUNT - running.size();
  }

  /** Heavy live traffic also takes free backlog connections, but leaves two for other batches. */
  private List<ScheduledBatch> createLiveBatches(VersionVector applied, long nowNanos)
      throws SQLException {
    int maxBatchCount =
        Math.min(
            countFreeConnections(),
            Math.max(RESERVED_LIVE_BATCH_COUNT, maxBacklogBatchCount)
                - countRunning(ScheduledBatch::isLive));
    List<List<LogEntry>> channelEntries =
        maxBatchCount > 0 ? takeLiveEntries(applied, nowNanos) : List.of();
    if (channelEntries.isEmpty()) {
      return List.of();
    }
    rateLimiter.recordStart(nowNanos);
    long totalRowCount = channelEntries.stream().mapToLong(ApplyScheduler::countRows).sum();
    long batchCount =
        Longs.constrainToRange(totalRowCount / MIN_DIVIDED_ROW_COUNT, 1, maxBatchCount);
    // Each channel goes to the batch in whose share of all rows its first row falls.
    Map<Long, List<LogEntry>> entriesByBatch = new TreeMap<>();
    long firstRowIndex = 0;
    for (List<LogEntry> entries : channelEntries) {
      entriesByBatch
          .computeIfAbsent(firstRowIndex * batchCount / totalRowCount, key -> new ArrayList<>())
          .addAll(entries);
      firstRowIndex += countRows(entries);
    }
    return entriesByBatch.values().stream()
        .map(
            entries ->
                new ScheduledBatch(
                    entries, true, /* isLookahead= */ false, LockPolicy.SHORT_TIMEOUT))
        .toList();
  }

  /** Counts an entry without rows as one. */
  private static long countRows(List<LogEntry> entries) {
    long rowCount = 0;
    for (LogEntry entry : entries) {
      rowCount += Math.max(1, entry.segment().rowCount());
    }
    return rowCount;
  }

  /** Returns a list for each channel that can join a live batch. */
  private List<List<LogEntry>> takeLiveEntries(VersionVector applied, long nowNanos)
      throws SQLException {
    List<List<LogEntry>> channelEntries = new ArrayList<>();
    long freeBytes = ScheduledBatch.MAX_IMAGE_BYTES;
    for (ApplyChannel channel : channels.values()) {
      LogEntry next = channel.isRunning() ? null : channel.peekEntry(applied, nowNanos);
      if (next != null && !needsOwnBatch(channel, next) && freeBytes > 0) {
        List<LogEntry> entries =
            channel.takeEntries(applied, BACKLOG_ROW_COUNT, ScheduledBatch.MAX_IMAGE_BYTES / 8);
        channelEntries.add(entries);
        for (LogEntry entry : entries) {
          freeBytes -= entry.segment().imageBytes();
        }
      }
    }
    return channelEntries;
  }

  /** Returns null if no channel can start a batch of its own. */
  private @Nullable ScheduledBatch createOwnBatch(VersionVector applied, long nowNanos)
      throws SQLException {
    List<ApplyChannel> candidates = new ArrayList<>(roundRobin);
    // Among many backlogs, a busy channel would get too few turns to become current again.
    candidates.sort(Comparator.comparing(channel -> !isLate(channel)));
    // A batch that waits for a lock uses neither the CPU nor the disk.
    boolean isThrottled =
        countRunning(batch -> !batch.isLive() && !batch.getLockPolicy().isQueued())
            >= throttledBatchCount;
    CausalBatcher batcher = createBatcher(applied, nowNanos);

    for (ApplyChannel channel : candidates) {
      boolean isLongBacklog = isLongBacklog(channel);
      if (batcher != null
          && !(isThrottled && isLongBacklog)
          && needsOrderedBatch(channel)
          && batcher.hasCandidate(channel)) {
        LogEntry first = batcher.findFirstEntry(channel);
        if (first != null && !waitsForOrderedBatch(first, isThrottled)) {
          return createOrderedBatch(batcher, channel, applied, nowNanos);
        } else if (first != null || batcher.isBlockedBriefly()) {
          continue;
        }
      }
      LogEntry next = isThrottled && isLongBacklog ? null : channel.peekEntry(applied, nowNanos);
      if (next == null
          || !needsOwnBatch(channel, next)
          || waitsForStream(channel, next)
          || waitsForMemory(next)
          || waitsForLookahead(channel)) {
        continue;
      }
      LockPolicy policy = channel.getLockPolicy(next, nowNanos);
      if (policy.isQueued() && waitsForQueuedConnection()) {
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
      recordTurn(channel, isLongBacklog);
      return new ScheduledBatch(entries, false, isLookahead, policy);
    }
    return null;
  }

  private void recordTurn(ApplyChannel channel, boolean isLongBacklog) {
    longBacklogBatchCount += isLongBacklog ? 1 : 0;
    roundRobin.remove(channel);
    roundRobin.add(channel);
  }

  /** Returns null if there is no order to keep, as for a single backlog without collisions. */
  private @Nullable CausalBatcher createBatcher(VersionVector applied, long nowNanos) {
    boolean followsVectors = interleaving.followsDependencyVectors(nowNanos);
    long backlogCount = channels.values().stream().filter(this::needsOrderedBatch).count();
    return dependencyReader == null || backlogCount < (followsVectors ? 1 : 2)
        ? null
        : new CausalBatcher(channels, running, dependencyReader, followsVectors, applied, nowNanos);
  }

  private ScheduledBatch createOrderedBatch(
      CausalBatcher batcher, ApplyChannel target, VersionVector applied, long nowNanos)
      throws SQLException {
    LogEntry first = requireNonNull(batcher.findFirstEntry(target));
    recordTurn(target, isLongBacklog(target) || isLongBacklog(getChannel(first)));
    boolean followsVectors = interleaving.followsDependencyVectors(nowNanos);
    // Bases are cheaper to overtake than unique values, and their batches can run in parallel.
    int cycleRowCount = followsVectors ? CYCLE_ROW_COUNT : CYCLE_ROW_COUNT / 3;
    List<LogEntry> entries =
        batcher.takeEntries(
            target,
            interleaving.reduceLimit(batchRowCount, BATCH_IMAGE_BYTES),
            interleaving.reduceLimit(cycleRowCount, CYCLE_IMAGE_BYTES));
    boolean followsDependencies =
        followsVectors
            && !ScheduledBatch.isStreamed(first.segment())
            && !ScheduledBatch.collectDependencyVector(entries).isCoveredBy(applied);
    return new ScheduledBatch(
        entries,
        getChannel(first).getLockPolicy(first, nowNanos),
        new ScheduledBatch.Ordering(followsDependencies, batcher.hasCycle()));
  }

  private ApplyChannel getChannel(LogEntry entry) {
    return requireNonNull(channels.get(entry.segment().getChannel()));
  }

  private boolean waitsForOrderedBatch(LogEntry first, boolean isThrottled) {
    ApplyChannel channel = getChannel(first);
    List<ScheduledBatch> cyclic = running.stream().filter(ScheduledBatch::hasCycle).toList();
    return (isThrottled && isLongBacklog(channel))
        || waitsForStream(channel, first)
        || waitsForMemory(first)
        || (ScheduledBatch.isStreamed(first.segment()) && waitsForQueuedConnection())
        || cyclic.stream().mapToLong(ScheduledBatch::getImageBytes).sum()
            > 3 * CYCLE_IMAGE_BYTES / 2
        || cyclic.stream().mapToLong(ScheduledBatch::getDecodedRowCount).sum()
            > 3 * CYCLE_ROW_COUNT / 2;
  }

  /** One connection stays free of long lock waits, for the channels that need no locked row. */
  private boolean waitsForQueuedConnection() {
    return countRunning(batch -> batch.getLockPolicy().isQueued()) >= maxBacklogBatchCount - 1;
  }

  private boolean needsOrderedBatch(ApplyChannel channel) {
    return hasBacklog(channel) || interleaving.hasChannel(channel.getId());
  }

  private static boolean hasBacklog(ApplyChannel channel) {
    return channel.getPendingRowCount() > BACKLOG_ROW_COUNT;
  }

  private static boolean isLongBacklog(ApplyChannel channel) {
    return channel.getFailureCount() == 0 && channel.getPendingRowCount() > MAX_LATE_ROW_COUNT;
  }

  private static boolean isLate(ApplyChannel channel) {
    return channel.getFailureCount() == 0
        && channel.getPendingRowCount() > BACKLOG_ROW_COUNT
        && channel.getPendingRowCount() <= MAX_LATE_ROW_COUNT;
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

  private boolean needsOwnBatch(ApplyChannel channel, LogEntry next) {
    return channel.getFailureCount() > 0
        || needsOrderedBatch(channel)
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
