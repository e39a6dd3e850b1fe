package org.rowship.replication.apply;

import com.google.common.primitives.Ints;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.RateLimiter;
import org.rowship.platform.task.Signal;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.constraint.Constraints;
import org.rowship.storage.catalog.CatalogCache;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.SegmentLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Schedules the log's entries onto apply connections. Channels that are nearly current share a live
 * batch, for which connections are reserved. A channel with a backlog gets batches of its own,
 * several at a time. So does a channel whose last batch failed, one at a time, so that it delays no
 * other.
 */
public final class Applier {
  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);
  private static final int MAX_LIVE_BATCH_COUNT = 2;

  /** One core is left for live changes and applications. */
  private static final int MAX_BACKLOG_BATCH_COUNT =
      Ints.constrainToRange(Runtime.getRuntime().availableProcessors() - 1, 2, 8);

  private static final int BATCH_ROW_COUNT = 1000;

  /** The running batches must fit a survivor space, or wide rows cause full collections. */
  private static final int BATCH_IMAGE_BYTES = 400 << 10;

  private static final int BACKLOG_ROW_COUNT = 1000;
  private static final Duration RETRY_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(500);

  /** The log's commits already space the live batches, so this only bounds their rate. */
  private static final double LIVE_INTERVAL_COUNT = 0.5;

  private record ExclusiveJob(ApplyJob job, int failureCount, CompletableFuture<Void> result) {}

  private final int officeId;
  private final SegmentLog log;
  private final AppliedVersionVector applied;
  private final Marks marks;
  private final List<SegmentGate> gates = new CopyOnWriteArrayList<>();
  private final WorkerPool workers;
  private final Signal signal = new Signal();
  private final RateLimiter rateLimiter = new RateLimiter(this::isCatchingUp, System.nanoTime());
  private final Map<Integer, ApplyChannel> channels = new ConcurrentHashMap<>();
  private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
  private final Queue<ExclusiveJob> exclusiveJobs = new ConcurrentLinkedQueue<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  /** The running batches in starting order, and whether each is live. */
  private final Map<SegmentBatch, Boolean> running = new LinkedHashMap<>();

  private volatile boolean isCatchingUp;
  private boolean isExclusiveJobRunning;
  private int lastBacklogChannel;

  public Applier(
      long origin,
      Database database,
      CatalogCache catalogs,
      SegmentLog log,
      AppliedVersionVector applied,
      Constraints constraints,
      Marks marks,
      TaskGroup tasks) {
    officeId = ChangeId.getOfficeId(origin);
    this.log = log;
    this.applied = applied;
    this.marks = marks;
    workers =
        new WorkerPool(
            tasks,
            () -> new ApplyWorker(database.connect(tasks), catalogs, applied, constraints, origin));
    log.subscribe(signal);
  }

  /** Adds a gate that each segment must pass. It must precede {@link #run()} to see them all. */
  public void addGate(SegmentGate gate) {
    gates.add(gate);
  }

  private @Nullable String findWaitCause(Segment next, VersionVector committed)
      throws SQLException {
    for (SegmentGate gate : gates) {
      String cause = gate.findWaitCause(next, committed);
      if (cause != null) {
        return cause;
      }
    }
    return null;
  }

  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Returns whether backlogs occupy all of their connections. */
  public boolean isCatchingUp() {
    return isCatchingUp;
  }

  public List<ChannelStatus> getBlockedChannels() {
    return channels.values().stream()
        .map(ApplyChannel::getBlockedStatus)
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * Runs {@code job} once, while no other apply transaction runs.
   *
   * @param failureCount how often it has failed before, which makes it wait longer for locks
   */
  public CompletableFuture<Void> runExclusively(ApplyJob job, int failureCount) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    exclusiveJobs.add(new ExclusiveJob(job, failureCount, result));
    signal.notifyWaiter();
    return result;
  }

  public void run() throws SQLException, InterruptedException {
    while (true) {
      for (Runnable completion = completions.poll();
          completion != null;
          completion = completions.poll()) {
        completion.run();
      }
      for (int channel : log.getChannelEnds().keySet()) {
        channels.computeIfAbsent(
            channel,
            id ->
                new ApplyChannel(
                    new ChannelCursor(log, id, marks.get(officeId).getPosition(id)),
                    this::findWaitCause));
      }
      long pauseNanos =
          rateLimiter.getRemainingNanos(isCatchingUp ? 1 : LIVE_INTERVAL_COUNT, System.nanoTime());
      if (!exclusiveJobs.isEmpty()) {
        startExclusiveJob();
      } else if (!isExclusiveJobRunning) {
        if (pauseNanos <= 0) {
          startLiveBatch();
        }
        startBacklogBatches();
      }
      isCatchingUp = countRunning(false) >= MAX_BACKLOG_BATCH_COUNT;
      updateMark();
      boolean hasFailures =
          channels.values().stream().anyMatch(channel -> channel.getFailureCount() > 0);
      signal.await(
          pauseNanos > 0
              ? Duration.ofNanos(pauseNanos)
              : hasFailures ? RETRY_POLL_INTERVAL : IDLE_POLL_INTERVAL);
    }
  }

  private void startLiveBatch() throws SQLException {
    if (countRunning(true) >= MAX_LIVE_BATCH_COUNT) {
      return;
    }
    List<LogEntry> entries = new ArrayList<>();
    long freeBytes = SegmentBatch.MAX_IMAGE_BYTES;
    for (ApplyChannel channel : channels.values()) {
      LogEntry next = channel.getRunningBatchCount() == 0 ? channel.peek(applied.get()) : null;
      if (next != null && !needsOwnBatch(channel, next) && freeBytes > 0) {
        freeBytes -=
            channel.takeEntries(
                entries, applied.get(), BACKLOG_ROW_COUNT, SegmentBatch.MAX_IMAGE_BYTES / 8);
      }
    }
    if (!entries.isEmpty()) {
      rateLimiter.recordStart(System.nanoTime());
      startBatch(entries, true, LockPolicy.forBatch(0));
    }
  }

  private void startBacklogBatches() throws SQLException {
    while (countRunning(false) < MAX_BACKLOG_BATCH_COUNT) {
      ApplyChannel channel = findNextBacklogChannel();
      if (channel == null) {
        return;
      }
      lastBacklogChannel = channel.getId();
      List<LogEntry> entries = new ArrayList<>();
      channel.takeEntries(
          entries,
          applied.get(),
          Math.max(1, BATCH_ROW_COUNT >> Math.min(30, 2 * channel.getFailureCount())),
          BATCH_IMAGE_BYTES);
      startBatch(
          entries,
          false,
          SegmentBatch.isStreamed(entries.get(0).segment())
              ? LockPolicy.forStream(channel.getLockFailureCount())
              : LockPolicy.forBatch(channel.getFailureCount()));
    }
  }

  /**
   * Takes turns among the channels that need batches of their own. Only one stream runs at a time.
   */
  private @Nullable ApplyChannel findNextBacklogChannel() throws SQLException {
    ApplyChannel best = null;
    for (ApplyChannel channel : channels.values()) {
      LogEntry next = channel.peek(applied.get());
      if (next == null || !needsOwnBatch(channel, next)) {
        continue;
      }
      boolean waitsForStream =
          running.keySet().stream()
              .anyMatch(
                  batch ->
                      batch.isStreamed()
                          && (SegmentBatch.isStreamed(next.segment())
                              || batch.getChannelEnds().containsKey(channel.getId())));
      if (!waitsForStream && (best == null || getTurn(channel) < getTurn(best))) {
        best = channel;
      }
    }
    return best;
  }

  private long getTurn(ApplyChannel channel) {
    return Integer.toUnsignedLong(channel.getId() - lastBacklogChannel - 1);
  }

  private static boolean needsOwnBatch(ApplyChannel channel, LogEntry next) {
    return channel.getFailureCount() > 0
        || channel.getPendingRowCount() > BACKLOG_ROW_COUNT
        || next.segment().chunkedPayload() != null;
  }

  private long countRunning(boolean isLive) {
    return running.values().stream().filter(value -> value == isLive).count();
  }

  private void startBatch(List<LogEntry> entries, boolean isLive, LockPolicy lockPolicy) {
    List<SegmentBatch> predecessors = List.copyOf(running.keySet());
    VersionVector.Builder known = applied.get().toBuilder();
    predecessors.forEach(predecessor -> known.add(predecessor.getVersionVector()));
    boolean overlapsStream = predecessors.stream().anyMatch(SegmentBatch::isStreamed);
    SegmentBatch batch = new SegmentBatch(log.getStore(), entries, known.build(), predecessors);
    running.put(batch, isLive);
    workers.submit(
        worker -> {
          Exception failure = tryJob(worker, batch, lockPolicy, overlapsStream);
          batch.finish(failure == null);

          return () -> complete(() -> recordResult(batch, failure));
        });
  }

  private void startExclusiveJob() {
    if (running.isEmpty() && !isExclusiveJobRunning) {
      ExclusiveJob job = exclusiveJobs.remove();
      isExclusiveJobRunning = true;
      workers.submit(
          worker -> {
            Exception failure =
                tryJob(worker, job.job(), LockPolicy.forStream(job.failureCount()), false);
            return () -> {
              complete(() -> isExclusiveJobRunning = false);
              if (failure == null) {
                job.result().complete(null);
              } else {
                job.result().completeExceptionally(failure);
              }
            };
          });
    }
  }

  /** Returns why the job rolled back, or null if it committed. */
  private @Nullable Exception tryJob(
      ApplyWorker worker, ApplyJob job, LockPolicy lockPolicy, boolean overlapsStream)
      throws Exception {
    try {
      worker.run(job, lockPolicy, overlapsStream);
    } catch (SQLException | MalformedDataException e) {
      LOG.debug("an apply transaction rolled back", e);
      return e;
    }
    listeners.forEach(Runnable::run);
    return null;
  }

  private void complete(Runnable completion) {
    completions.add(completion);
    signal.notifyWaiter();
  }

  private void recordResult(SegmentBatch batch, @Nullable Exception failure) {
    running.remove(batch);
    batch
        .getChannelEnds()
        .forEach(
            (id, end) -> {
              ApplyChannel channel = Objects.requireNonNull(channels.get(id));
              if (failure == null) {
                channel.recordCommit(end);
                return;
              }
              boolean wasBlocked = channel.getBlockedStatus() != null;
              channel.recordFailure(
                  String.valueOf(failure.getMessage()), SqlStates.isLockFailure(failure));
              if (!wasBlocked && channel.getBlockedStatus() != null) {
                LOG.warn(
                    "changes of office {} are kept and will be retried: {}",
                    id,
                    failure.getMessage());
              }
            });
  }

  private void updateMark() {
    Map<Integer, ChannelPosition> positions = new HashMap<>();
    channels.forEach((id, channel) -> positions.put(id, channel.getCommittedPosition()));
    marks.set(officeId, new Mark(positions, VersionVector.EMPTY));
  }
}
