package org.rowship.operations.merge;

import com.google.common.collect.Iterables;
import java.sql.SQLException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.conflict.MergeBarrier;
import org.rowship.core.conflict.MergeRule;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.Pipeline;
import org.rowship.platform.task.Signal;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Examines each open loser at the head office, and applies the {@link MergeRule} to it. */
public final class Merger {
  private static final Logger LOG = LoggerFactory.getLogger(Merger.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private final Replication replication;
  private final ConnectionPool pool;
  private final MergeSession.Connector connector;
  private final Supplier<Catalog> catalogs;
  private final MergeBarrier barrier = new MergeBarrier();
  private final Signal signal = new Signal();
  private final Queue<Drain> drains = new ConcurrentLinkedQueue<>();
  private volatile long destroyedSequenceNumber;
  private volatile boolean isWaitingForBase;
  private volatile String lastFailure = "";

  /** Completes with a vector that has the last merge. Null if there may be a later one. */
  private volatile @Nullable CompletableFuture<VersionVector> capturedMerges;

  /** A request to examine all losers that were logged before it. */
  private static final class Drain {
    final CompletableFuture<VersionVector> result = new CompletableFuture<>();
    @Nullable OffsetDateTime startTime;
  }

  public Merger(
      Replication replication,
      Database database,
      ConnectionPool pool,
      Supplier<Catalog> catalogs,
      TaskGroup tasks) {
    this.replication = replication;
    this.pool = pool;
    this.catalogs = catalogs;
    connector = () -> database.connect(tasks);
  }

  /**
   * Completes once each loser that is logged now has been examined. The result has all changes that
   * the merger has made by then.
   */
  public CompletableFuture<VersionVector> requestDrain() {
    if (!isHeadOffice()) {
      return CompletableFuture.completedFuture(VersionVector.EMPTY);
    }
    Drain drain = new Drain();
    drains.add(drain);
    signal.notifyWaiter();
    return drain.result;
  }

  /** Returns the cause of the last pass's failure, if it failed. */
  public List<String> getFailures() {
    String cause = lastFailure;
    return cause.isEmpty() ? List.of() : List.of("merging conflicts fails: " + cause);
  }

  public boolean isWaitingForBase() {
    return isWaitingForBase;
  }

  /** Records that the missing bases up to {@code sequenceNumber} will never arrive. */
  public void recordDestroyedBases(long sequenceNumber) {
    destroyedSequenceNumber = sequenceNumber;
    signal.notifyWaiter();
  }

  /** Returns at once at any other office than the head office. */
  public void run() throws InterruptedException {
    while (isHeadOffice()) {
      try {
        boolean hasProgress = replication.hasRows() && new Pass().examineLosers();
        completeDrains();
        lastFailure = "";
        if (!hasProgress) {
          signal.await(POLL_INTERVAL);
        }
      } catch (SQLException e) {
        if (!lastFailure.equals(e.getMessage())) {
          lastFailure = String.valueOf(e.getMessage());
          LOG.warn("merging conflicts failed and will be retried: {}", lastFailure);
        }
        Thread.sleep(RETRY_DELAY.toMillis());
      }
    }
  }

  private boolean isHeadOffice() {
    return replication.isHeadOffice();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed capture ends the session.
  private void completeDrains() throws SQLException {
    drains.removeIf(drain -> drain.result.isCancelled());
    for (Drain drain : List.copyOf(drains)) {
      OffsetDateTime startTime =
          drain.startTime != null
              ? drain.startTime
              : pool.call(
                  connection ->
                      Sql.queryOne(
                          connection,
                          "SELECT now()",
                          row -> row.getObject(1, OffsetDateTime.class)));
      // The first time, a function that was created before the request may not have been read yet.
      if (drain.startTime == null) {
        drain.startTime = startTime;
        signal.notifyWaiter();
      } else if (!MergeQueue.call(pool, queue -> queue.hasCandidatesBefore(startTime))) {
        if (capturedMerges == null) {
          capturedMerges =
              replication
                  .captureCommitted()
                  .thenApply(
                      progress ->
                          replication
                              .getLoggedVersionVector()
                              .filterOffice(replication.getOfficeId()));
        }
        capturedMerges.thenAccept(drain.result::complete);
        drains.remove(drain);
      }
    }
  }

  /** One iteration over the unexamined losers. */
  private final class Pass {
    private final Map<Integer, MergeFunction> functions;
    private final boolean isSuspended;
    private volatile boolean hasProgress;
    private volatile boolean hasWaitingLoser;

    Pass() throws SQLException {
      functions = pool.call(MergeFunction::readFunctions);
      isSuspended =
          !functions.isEmpty()
              && !barrier.isPassed(
                  !pool.call(MergeStatus::isSuspended),
                  replication.getLoggedVersionVector(),
                  replication.getAppliedVersionVector());
      pool.run(connection -> new MergeQueue(connection).recordFunctions(functions.values()));
    }

    /** Returns whether any loser was examined. */
    boolean examineLosers() throws SQLException, InterruptedException {
      for (int tableId = findNextTableId(0); tableId != 0; tableId = findNextTableId(tableId)) {
        Table table = catalogs.get().getTable(tableId);
        if (table.isInternal()) {
          MergeQueue.call(pool, queue -> queue.markTableExamined(table.id()));
        } else {
          examineTable(table, functions.get(tableId));
        }
      }
      isWaitingForBase = hasWaitingLoser && !isSuspended;
      return hasProgress;
    }

    private int findNextTableId(int tableId) throws SQLException {
      return MergeQueue.call(pool, queue -> queue.findNextTableId(tableId));
    }

    /** Two pages are merged at a time, since one backend cannot keep up with a large backlog. */
    private void examineTable(Table table, @Nullable MergeFunction function)
        throws SQLException, InterruptedException {
      try (MergeSession evenSession = createSession(function);
          MergeSession oddSession = createSession(function);
          Pipeline pipeline = new Pipeline("merger")) {
        int pageCount = 0;
        for (List<MergeQueue.Candidate> next = readPage(table, null);
            !next.isEmpty();
            next = readPage(table, Iterables.getLast(next))) {
          List<MergeQueue.Candidate> page = next;
          MergeSession session = pageCount++ % 2 == 0 ? evenSession : oddSession;
          pipeline.submit(0, turn -> examinePage(page, session));
        }
        pipeline.finish();
      }
    }

    private @Nullable MergeSession createSession(@Nullable MergeFunction function)
        throws SQLException {
      return function == null ? null : new MergeSession(connector, pool, function);
    }

    private List<MergeQueue.Candidate> readPage(Table table, MergeQueue.@Nullable Candidate after)
        throws SQLException {
      return MergeQueue.call(pool, queue -> queue.readPage(table, after, destroyedSequenceNumber));
    }

    private void examinePage(List<MergeQueue.Candidate> page, @Nullable MergeSession session)
        throws SQLException {
      Map<Long, String> errorsById = new HashMap<>();
      List<Long> equalIds = new ArrayList<>();
      List<MergeQueue.Candidate> calls = new ArrayList<>();
      for (MergeQueue.Candidate candidate : page) {
        switch (candidate.isResolved()
            ? MergeRule.Action.LEAVE_OPEN
            : candidate.rule().chooseAction(session != null, isSuspended)) {
          case LEAVE_OPEN -> errorsById.put(candidate.conflictId(), "");
          case KEEP_WINNER -> equalIds.add(candidate.conflictId());
          case WAIT -> hasWaitingLoser = true;
          case CALL_FUNCTION -> {
            // A merge changes the winner, so a row's further losers are left to the next pass.
            if (calls.isEmpty()
                || !Arrays.equals(calls.get(calls.size() - 1).key(), candidate.key())) {
              calls.add(candidate);
            }
          }
        }
      }
      if (!calls.isEmpty() || !equalIds.isEmpty()) {
        capturedMerges = null;
      }
      if (session != null && !calls.isEmpty()) {
        errorsById.putAll(
            session.mergeLosers(
                calls.stream().map(MergeQueue.Candidate::conflictId).toList(),
                destroyedSequenceNumber));
        calls.stream()
            .filter(
                candidate ->
                    candidate.rule().isEqual()
                        && !errorsById.getOrDefault(candidate.conflictId(), "").isEmpty())
            .forEach(candidate -> equalIds.add(candidate.conflictId()));
      }
      equalIds.forEach(id -> errorsById.put(id, ""));
      if (!errorsById.isEmpty()) {
        MergeQueue.call(pool, queue -> queue.keepWinners(equalIds));
        if (MergeQueue.call(pool, queue -> queue.markExamined(errorsById)) > 0) {
          hasProgress = true;
        }
      }
    }
  }
}
