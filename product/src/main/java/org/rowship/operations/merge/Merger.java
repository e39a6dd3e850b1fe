package org.rowship.operations.merge;

import com.google.common.base.Stopwatch;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.conflict.MergeBarrier;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.RetryDelay;
import org.rowship.platform.task.Signal;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.Catalog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link MergePass} at the head office whenever it may have unexamined losers. */
public final class Merger {
  private static final Logger LOG = LoggerFactory.getLogger(Merger.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  /** Direct DDL can change a merge function without any applied change. */
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(10);

  private final Replication replication;
  private final ConnectionPool pool;
  private final Supplier<Catalog> catalogs;

  /** Two pages are merged at a time, since one backend cannot keep up with a large backlog. */
  private final List<MergeSession> sessions;

  private final MergeBarrier barrier = new MergeBarrier();
  private final DuplicateLosers duplicates = new DuplicateLosers();
  private final Signal signal = new Signal();
  private final AtomicBoolean mayHaveLosers = new AtomicBoolean();
  private final Queue<CompletableFuture<VersionVector>> drainRequests =
      new ConcurrentLinkedQueue<>();
  private final List<Drain> drains = new ArrayList<>();
  private volatile long destroyedSequenceNumber;
  private volatile boolean isWaitingForBase;
  private volatile List<String> failures = List.of();
  private boolean hasPassedBarrier;

  /** Completes with a vector that has the last merge. Null if there may be a later one. */
  private @Nullable CompletableFuture<VersionVector> capturedMerges;

  /** A request to examine the losers that were logged by {@code startTime}. */
  private record Drain(OffsetDateTime startTime, CompletableFuture<VersionVector> result) {}

  public Merger(
      Replication replication,
      Database database,
      ConnectionPool pool,
      Supplier<Catalog> catalogs,
      TaskGroup tasks) {
    this.replication = replication;
    this.pool = pool;
    this.catalogs = catalogs;
    sessions =
        List.of(new MergeSession(database, tasks, pool), new MergeSession(database, tasks, pool));
    replication.addApplyListener(() -> mayHaveLosers.set(true));
  }

  /**
   * Completes once each loser that is logged now has been examined. The result has all changes that
   * the merger has made by then.
   */
  public CompletableFuture<VersionVector> requestDrain() {
    if (!replication.isHeadOffice()) {
      return CompletableFuture.completedFuture(VersionVector.EMPTY);
    }
    CompletableFuture<VersionVector> drain = new CompletableFuture<>();
    drainRequests.add(drain);
    signal.notifyWaiter();
    return drain;
  }

  /** Returns the cause of the last pass's failure, if it failed. */
  public List<String> getFailures() {
    return failures;
  }

  public boolean isWaitingForBase() {
    return isWaitingForBase;
  }

  /** Records that the missing bases up to {@code sequenceNumber} will never arrive. */
  public void recordDestroyedBases(long sequenceNumber) {
    destroyedSequenceNumber = sequenceNumber;
  }

  /** Returns at once at any other office than the head office. */
  public void run() throws InterruptedException {
    RetryDelay retryDelay = new RetryDelay(RETRY_DELAY);
    while (replication.isHeadOffice()) {
      Stopwatch attemptTime = Stopwatch.createStarted();
      try {
        while (!drainRequests.isEmpty()) {
          drains.add(new Drain(pool.call(MergeQueue::readTime), drainRequests.remove()));
        }
        boolean hasProgress = replication.hasRows() && examineLosers();
        completeDrains();
        failures = List.of();
        retryDelay.recordSuccess();
        if (!hasProgress) {
          waitForWork();
        }
      } catch (SQLException e) {
        String cause = "merging conflicts fails: " + e.getMessage();
        if (!failures.contains(cause)) {
          LOG.warn("{}; retrying", cause);
        }
        failures = List.of(cause);
        Thread.sleep(retryDelay.recordFailure(attemptTime.elapsed()).toMillis());
      }
    }
  }

  private void waitForWork() throws SQLException, InterruptedException {
    Stopwatch idleTime = Stopwatch.createStarted();
    while (idleTime.elapsed().compareTo(IDLE_INTERVAL) < 0) {
      signal.await(POLL_INTERVAL);
      if (!hasPassedBarrier
          || !drainRequests.isEmpty()
          || !drains.isEmpty()
          || (mayHaveLosers.getAndSet(false) && findNextTableId(0) != 0)) {
        return;
      }
    }
    for (MergeSession session : sessions) {
      session.disconnect();
    }
  }

  /** Returns whether any loser was examined. */
  private boolean examineLosers() throws SQLException, InterruptedException {
    if (pool.call(
        connection ->
            duplicates.resolveDuplicates(connection, replication.getAppliedVersionVector()))) {
      capturedMerges = null;
    }
    Map<Integer, MergeFunction> functions = pool.call(MergeFunction::readFunctions);
    pool.run(connection -> new MergeQueue(connection).recordFunctions(functions.values()));
    hasPassedBarrier = hasPassedBarrier || pool.call(this::tryPassBarrier);
    MergePass pass = new MergePass(pool, sessions, !hasPassedBarrier, destroyedSequenceNumber);
    for (int tableId = findNextTableId(0); tableId != 0; tableId = findNextTableId(tableId)) {
      capturedMerges = null;
      mayHaveLosers.set(true);
      pass.examineTable(catalogs.get().getTable(tableId), functions.get(tableId));
    }
    isWaitingForBase = pass.hasWaitingLoser() && hasPassedBarrier;
    return pass.hasProgress();
  }

  private int findNextTableId(int tableId) throws SQLException {
    return MergeQueue.call(pool, queue -> queue.findNextTableId(tableId));
  }

  /** The result is stored for the database's incarnation, so an agent's restart delays nothing. */
  private boolean tryPassBarrier(Connection connection) throws SQLException {
    if (barrier.isPassed(
        MergeStatus.isCaughtUp(connection),
        replication.getLoggedVersionVector(),
        replication.getAppliedVersionVector())) {
      Sql.update(
          connection, "UPDATE rowship.merge_barrier SET origin = ?", replication.getOrigin());
    }
    return MergeStatus.hasPassedBarrier(connection);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed capture ends the session.
  private void completeDrains() throws SQLException {
    drains.removeIf(drain -> drain.result().isCancelled());
    for (Drain drain : List.copyOf(drains)) {
      if (!MergeQueue.call(pool, queue -> queue.hasCandidatesBefore(drain.startTime()))) {
        if (capturedMerges == null) {
          capturedMerges = replication.captureCommitted().thenApply(progress -> getOwnChanges());
        }
        capturedMerges.thenAccept(drain.result()::complete);
        drains.remove(drain);
      }
    }
  }

  private VersionVector getOwnChanges() {
    return replication.getLoggedVersionVector().filterOffice(replication.getOfficeId());
  }
}
