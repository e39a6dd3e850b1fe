package org.rowship.apply;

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
import org.rowship.catalog.CatalogCache;
import org.rowship.constraint.Constraints;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.knowledge.ChangeId;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.segment.LanePosition;
import org.rowship.core.segment.Mark;
import org.rowship.database.Database;
import org.rowship.database.SqlStates;
import org.rowship.log.AppliedKnowledge;
import org.rowship.log.LaneCursor;
import org.rowship.log.LogEntry;
import org.rowship.log.Marks;
import org.rowship.log.SegmentLog;
import org.rowship.task.Pacer;
import org.rowship.task.Signal;
import org.rowship.task.TaskGroup;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Schedules the log's entries onto apply connections. Lanes that are nearly current share a live
 * batch, for which connections are reserved. A lane with a backlog gets batches of its own, several
 * at a time. So does a lane whose last batch failed, one at a time, so that it delays no other.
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
  private final AppliedKnowledge applied;
  private final Marks marks;
  private final WorkerPool workers;
  private final Signal signal = new Signal();
  private final Pacer pacer = new Pacer(this::isCatchingUp, System.nanoTime());
  private final Map<Integer, ApplyLane> lanes = new ConcurrentHashMap<>();
  private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
  private final Queue<ExclusiveJob> exclusiveJobs = new ConcurrentLinkedQueue<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  /** The running batches in starting order, and whether each is live. */
  private final Map<SegmentBatch, Boolean> running = new LinkedHashMap<>();

  private volatile boolean isCatchingUp;
  private boolean isExclusiveJobRunning;
  private int lastBacklogLane;

  public Applier(
      long origin,
      Database database,
      CatalogCache catalogs,
      SegmentLog log,
      AppliedKnowledge applied,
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

  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Returns whether backlogs occupy all of their connections. */
  public boolean isCatchingUp() {
    return isCatchingUp;
  }

  public List<LaneStatus> getBlockedLanes() {
    return lanes.values().stream()
        .map(ApplyLane::getBlockedStatus)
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
      for (int lane : log.getLaneEnds().keySet()) {
        lanes.computeIfAbsent(
            lane,
            id -> new ApplyLane(new LaneCursor(log, id, marks.get(officeId).getPosition(id))));
      }
      long pauseNanos =
          pacer.getRemainingNanos(isCatchingUp ? 1 : LIVE_INTERVAL_COUNT, System.nanoTime());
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
      boolean hasFailures = lanes.values().stream().anyMatch(lane -> lane.getFailureCount() > 0);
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
    for (ApplyLane lane : lanes.values()) {
      LogEntry next = lane.getRunningBatchCount() == 0 ? lane.peek(applied.get()) : null;
      if (next != null && !needsOwnBatch(lane, next) && freeBytes > 0) {
        freeBytes -= lane.takeEntries(entries, BACKLOG_ROW_COUNT, SegmentBatch.MAX_IMAGE_BYTES / 8);
      }
    }
    if (!entries.isEmpty()) {
      pacer.recordStart(System.nanoTime());
      startBatch(entries, true, LockPolicy.forBatch(0));
    }
  }

  private void startBacklogBatches() throws SQLException {
    while (countRunning(false) < MAX_BACKLOG_BATCH_COUNT) {
      ApplyLane lane = findNextBacklogLane();
      if (lane == null) {
        return;
      }
      lastBacklogLane = lane.getId();
      List<LogEntry> entries = new ArrayList<>();
      lane.takeEntries(
          entries,
          Math.max(1, BATCH_ROW_COUNT >> Math.min(30, 2 * lane.getFailureCount())),
          BATCH_IMAGE_BYTES);
      startBatch(
          entries,
          false,
          SegmentBatch.isStreamed(entries.get(0).segment())
              ? LockPolicy.forStream(lane.getLockFailureCount())
              : LockPolicy.forBatch(lane.getFailureCount()));
    }
  }

  /** Takes turns among the lanes that need batches of their own. Only one stream runs at a time. */
  private @Nullable ApplyLane findNextBacklogLane() throws SQLException {
    ApplyLane best = null;
    for (ApplyLane lane : lanes.values()) {
      LogEntry next = lane.peek(applied.get());
      if (next == null || !needsOwnBatch(lane, next)) {
        continue;
      }
      boolean waitsForStream =
          running.keySet().stream()
              .anyMatch(
                  batch ->
                      batch.isStreamed()
                          && (SegmentBatch.isStreamed(next.segment())
                              || batch.getLaneEnds().containsKey(lane.getId())));
      if (!waitsForStream && (best == null || getTurn(lane) < getTurn(best))) {
        best = lane;
      }
    }
    return best;
  }

  private long getTurn(ApplyLane lane) {
    return Integer.toUnsignedLong(lane.getId() - lastBacklogLane - 1);
  }

  private static boolean needsOwnBatch(ApplyLane lane, LogEntry next) {
    return lane.getFailureCount() > 0
        || lane.getPendingRowCount() > BACKLOG_ROW_COUNT
        || next.segment().parcel() != null;
  }

  private long countRunning(boolean isLive) {
    return running.values().stream().filter(value -> value == isLive).count();
  }

  private void startBatch(List<LogEntry> entries, boolean isLive, LockPolicy lockPolicy) {
    List<SegmentBatch> predecessors = List.copyOf(running.keySet());
    Knowledge.Builder known = applied.get().toBuilder();
    predecessors.forEach(predecessor -> known.add(predecessor.getKnowledge()));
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
        .getLaneEnds()
        .forEach(
            (id, end) -> {
              ApplyLane lane = Objects.requireNonNull(lanes.get(id));
              if (failure == null) {
                lane.recordCommit(end);
                return;
              }
              boolean wasBlocked = lane.getBlockedStatus() != null;
              lane.recordFailure(
                  String.valueOf(failure.getMessage()), SqlStates.isLockFailure(failure));
              if (!wasBlocked && lane.getBlockedStatus() != null) {
                LOG.warn(
                    "changes of office {} are kept and will be retried: {}",
                    id,
                    failure.getMessage());
              }
            });
  }

  private void updateMark() {
    Map<Integer, LanePosition> positions = new HashMap<>();
    lanes.forEach((id, lane) -> positions.put(id, lane.getCommittedPosition()));
    marks.set(officeId, new Mark(positions, Knowledge.EMPTY));
  }
}
