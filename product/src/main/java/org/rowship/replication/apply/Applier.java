package org.rowship.replication.apply;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Database;
import org.rowship.platform.task.Signal;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.constraint.CheckRelaxer;
import org.rowship.replication.constraint.Constraints;
import org.rowship.storage.catalog.CatalogCache;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.SegmentLog;
import org.rowship.storage.log.TransactionProgress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the batches of the {@link ApplyScheduler}, and exclusive jobs, on apply connections. */
public final class Applier {
  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

  /** More than 8 running batches need the larger heap with which a large host starts. */
  private static final int HEAP_BATCH_COUNT =
      (int) Longs.constrainToRange(Runtime.getRuntime().totalMemory() / (15 << 20), 8, 12);

  /** One for each core, because a batch idles until its commit turn (journal/replay-tuning.md). */
  private static final int MAX_BACKLOG_BATCH_COUNT =
      Ints.constrainToRange(Runtime.getRuntime().availableProcessors(), 2, HEAP_BATCH_COUNT);

  /** Below these delays, a backlog connection fewer costs the catch-up more than it gains. */
  private static final Duration MAX_COMMIT_DELAY = Duration.ofMillis(15);

  private static final Duration MAX_LIVE_BATCH_DELAY = Duration.ofMillis(80);

  private static final Duration RETRY_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(500);

  private record ExclusiveJob(ApplyJob job, CompletableFuture<Void> result) {}

  private final CheckRelaxer relaxer;
  private final int officeId;
  private final CatalogCache catalogs;
  private final SegmentLog log;
  private final AppliedVersionVector applied;
  private final Marks marks;
  private final WorkerPool workers;
  private final ApplyScheduler scheduler;
  private final BaseGate baseGate;
  private final LockTable lockTable;
  private final CatchUpCheckpoint checkpoint = new CatchUpCheckpoint();
  private final BacklogThrottle commitThrottle =
      new BacklogThrottle(MAX_BACKLOG_BATCH_COUNT, MAX_COMMIT_DELAY);
  private final BacklogThrottle liveThrottle =
      new BacklogThrottle(MAX_BACKLOG_BATCH_COUNT, MAX_LIVE_BATCH_DELAY);
  private final Signal signal = new Signal();
  private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
  private final Queue<ExclusiveJob> exclusiveJobs = new ConcurrentLinkedQueue<>();
  private final List<SegmentGate> gates = new CopyOnWriteArrayList<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final Map<ApplyJob, LockEscalation> escalationsByJob = new WeakHashMap<>();

  /** In starting order. */
  private final List<SegmentBatch> running = new CopyOnWriteArrayList<>();

  private volatile ChangeDeferrer deferrer = ChangeDeferrer.NONE;
  private volatile boolean isCatchingUp;
  private volatile long longBacklogBatchCount;
  private volatile Map<Integer, ChannelStatus> blockedChannels = Map.of();
  private final WaitLog waitLog = new WaitLog(LOG::warn);
  private boolean isExclusiveJobRunning;
  private long catalogVersion;

  public Applier(
      long origin,
      Database database,
      ConnectionPool pool,
      CatalogCache catalogs,
      Supplier<Topology> topology,
      SegmentLog log,
      AppliedVersionVector applied,
      Constraints constraints,
      Marks marks,
      TaskGroup tasks)
      throws SQLException {
    lockTable = pool.call(LockTable::read);
    officeId = ChangeId.getOfficeId(origin);
    relaxer = constraints.getRelaxer();
    this.catalogs = catalogs;
    this.log = log;
    this.applied = applied;
    this.marks = marks;
    scheduler = new ApplyScheduler(MAX_BACKLOG_BATCH_COUNT, this::findWaitCause, System.nanoTime());
    baseGate = new BaseGate(origin, catalogs::get, log.getStore());
    gates.add(baseGate);
    scheduler.setDependencyReader(
        new DependencyReader(
            log.getStore(),
            channel -> {
              int baseChannel = baseGate.getBlockingChannel(channel);
              return baseChannel == channel ? constraints.getBlockingChannel(channel) : baseChannel;
            }));
    LockMonitor lockMonitor = new LockMonitor();
    ApplyWorker.Context context =
        new ApplyWorker.Context(origin, catalogs, topology, applied, constraints, lockMonitor);
    workers = new WorkerPool(tasks, database, context);
    tasks.startPeriodic(
        "checkpoint",
        CatchUpCheckpoint.INTERVAL,
        tasks.isolateFailures(() -> checkpoint.checkpointIfEnded(database, tasks)));
    CommitSampler sampler =
        new CommitSampler(
            commitThrottle,
            () -> log.getChannelEnds().getOrDefault(officeId, ChannelPosition.START).rowTotal(),
            () -> longBacklogBatchCount);
    tasks.startPeriodic(
        "commit-sampler",
        CommitSampler.INTERVAL,
        tasks.isolateFailures(() -> sampler.sampleCommits(pool)));
    tasks.start("lock-monitor", () -> lockMonitor.run(pool));
    log.subscribe(signal);
  }

  /** Adds a gate that each segment must pass. It must precede {@link #run()} to see them all. */
  public void addGate(SegmentGate gate) {
    gates.add(gate);
  }

  public BaseGate getBaseGate() {
    return baseGate;
  }

  /** It must precede {@link #run()}. */
  public void setDeferrer(ChangeDeferrer deferrer) {
    this.deferrer = deferrer;
  }

  /** Runs {@code listener} after each commit. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Returns whether backlogs occupy all of their connections. */
  public boolean isCatchingUp() {
    return isCatchingUp;
  }

  public List<TransactionProgress> getLargeTransactions() {
    return running.stream().map(SegmentBatch::getProgress).filter(Objects::nonNull).toList();
  }

  /** Takes the failure of a write outside an apply job, whose constraint can be relaxed too. */
  public void recordWriteFailure(SQLException failure) {
    relaxer.recordFailure(failure);
  }

  public List<ChannelStatus> getBlockedChannels() {
    return List.copyOf(blockedChannels.values());
  }

  /**
   * Runs {@code job} once, while no other apply transaction runs. Passing the same object again
   * after a failure continues its {@link LockEscalation}.
   */
  public CompletableFuture<Void> runExclusively(ApplyJob job) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    exclusiveJobs.add(new ExclusiveJob(job, result));
    signal.notifyWaiter();
    return result;
  }

  public void run() throws SQLException, InterruptedException {
    workers.startReservedWorkers();
    while (true) {
      for (Runnable completion; (completion = completions.poll()) != null; ) {
        completion.run();
      }
      for (int id : log.getChannelEnds().keySet()) {
        if (!scheduler.hasChannel(id)) {
          scheduler.addChannel(
              new ChannelCursor(log, id, marks.get(officeId).getPosition(id)), deferrer);
        }
      }
      long nowNanos = System.nanoTime();
      long currentVersion = catalogs.get().getVersion();
      if (currentVersion != catalogVersion) {
        catalogVersion = currentVersion;
        scheduler.cancelRetryDelays(nowNanos);
      }
      long delayNanos = scheduler.getLiveDelayNanos(nowNanos);
      if (!isExclusiveJobRunning && exclusiveJobs.isEmpty()) {
        scheduler.setHasReplicaTriggers(catalogs.get().observesEachChange());
        scheduler.setThrottledBatchCount(
            Math.min(
                commitThrottle.getConnectionCount(nowNanos),
                liveThrottle.getConnectionCount(nowNanos)));
        scheduler.scheduleBatches(applied.get(), nowNanos, this::startBatch);
      } else if (!isExclusiveJobRunning && running.isEmpty()) {
        startExclusiveJob(exclusiveJobs.remove());
      }
      isCatchingUp = scheduler.isCatchingUp();
      longBacklogBatchCount = scheduler.getLongBacklogBatchCount();
      marks.set(officeId, scheduler.getMark());
      publishWaits(nowNanos);
      signal.await(
          delayNanos > 0
              ? Duration.ofNanos(delayNanos)
              : scheduler.needsPolling(nowNanos) ? RETRY_POLL_INTERVAL : IDLE_POLL_INTERVAL);
    }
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

  private void startBatch(ScheduledBatch scheduled) {
    SegmentBatch batch =
        new SegmentBatch(log.getStore(), lockTable, scheduled, applied.get(), List.copyOf(running));
    boolean overlapsStream = running.stream().anyMatch(SegmentBatch::isStreamed);
    running.add(batch);
    long startNanos = System.nanoTime();
    long startCatalogVersion = catalogVersion;
    workers.submit(
        worker -> {
          ApplyFailure failure = worker.runJob(batch, scheduled.getLockPolicy(), overlapsStream);
          batch.releaseSuccessors(failure == null);
          if (failure == null) {
            checkpoint.recordCommit(scheduled);
          }
          return createCompletion(
              failure,
              () -> {
                running.remove(batch);
                long nowNanos = System.nanoTime();
                scheduler.recordResult(scheduled, failure, nowNanos);
                if (failure == null && scheduled.isLive()) {
                  liveThrottle.recordTransaction(nowNanos - startNanos, nowNanos);
                } else if (failure != null && startCatalogVersion != catalogVersion) {
                  scheduler.cancelRetryDelays(nowNanos);
                }
              });
        });
  }

  private void startExclusiveJob(ExclusiveJob exclusive) {
    isExclusiveJobRunning = true;
    ApplyJob job = exclusive.job();
    LockEscalation escalation =
        escalationsByJob.computeIfAbsent(job, key -> new LockEscalation(System.nanoTime()));
    LockPolicy policy = job.managesLocks() ? LockPolicy.SHORT_TIMEOUT : escalation.getPolicy(true);
    workers.submit(
        worker -> {
          ApplyFailure failure = worker.runJob(job, policy, false);
          return createCompletion(
              failure,
              () -> {
                isExclusiveJobRunning = false;
                if (failure == null) {
                  scheduler.cancelRetryDelays(System.nanoTime());
                  exclusive.result().complete(null);
                } else {
                  escalation.recordFailure(policy, failure);
                  exclusive.result().completeExceptionally(failure.cause());
                }
              });
        });
  }

  /** Returns an action that passes {@code recordResult} to the scheduler's thread. */
  private Runnable createCompletion(@Nullable ApplyFailure failure, Runnable recordResult) {
    if (failure == null) {
      listeners.forEach(Runnable::run);
    } else {
      LOG.debug("an apply transaction rolled back", failure.cause());
    }
    return () -> {
      completions.add(recordResult);
      signal.notifyWaiter();
    };
  }

  private void publishWaits(long nowNanos) {
    Map<Integer, ChannelStatus> statuses = new TreeMap<>();
    List<ApplyScheduler.Wait> waits = scheduler.getWaits(nowNanos);
    waitLog.logNewWaits(waits, nowNanos);
    for (ApplyScheduler.Wait wait : waits) {
      ChannelStatus previous = blockedChannels.get(wait.channel());
      Instant blockedAt =
          previous == null
              ? Instant.now().minusNanos(nowNanos - wait.sinceNanos())
              : previous.blockedAt();
      statuses.put(wait.channel(), new ChannelStatus(wait.channel(), blockedAt, wait.cause()));
    }
    blockedChannels = statuses;
  }
}
