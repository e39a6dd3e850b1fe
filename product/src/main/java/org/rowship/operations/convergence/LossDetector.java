package org.rowship.operations.convergence;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.ProbeAnswers;
import org.rowship.core.version.SurvivorSearch;
import org.rowship.core.version.VersionVector;
import org.rowship.operations.conflict.UnreportedConflicts;
import org.rowship.operations.merge.Merger;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.task.Deadline;
import org.rowship.replication.apply.BaseGate;
import org.rowship.replication.progress.Replication;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the conflicts that wait for destroyed changes. A change that was committed before a probe
 * is destroyed if this office still lacks it after applying all that every active office had logged
 * in that probe. While any office does not answer, only the losers behind a change that its own
 * office and all reachable ones lack are reported, and they are not merged.
 */
public final class LossDetector {
  private static final Logger LOG = LoggerFactory.getLogger(LossDetector.class);

  private static final Duration INTERVAL = Duration.ofSeconds(5);

  /** Younger unreported entries are normal in a catch-up, so they cause no periodic probe. */
  private static final Duration MIN_ENTRY_AGE = Duration.ofSeconds(20);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(30);
  private static final long POLL_INTERVAL_MILLIS = 20;

  private final Replication replication;
  private final Merger merger;
  private final BlockingQueue<CompletableFuture<Boolean>> requests = new LinkedBlockingQueue<>();

  private final BaseGate baseGate;
  private Set<ChangeId> awaitedBases = Set.of();

  public LossDetector(Replication replication, Merger merger, BaseGate baseGate) {
    this.baseGate = baseGate;
    this.merger = merger;
    this.replication = replication;
  }

  /** Completes with whether a check that started after the call has reached its result. */
  public CompletableFuture<Boolean> requestCheck() {
    CompletableFuture<Boolean> request = new CompletableFuture<>();
    requests.add(request);
    return request;
  }

  public void run(ConnectionPool pool, ProbeService probes)
      throws SQLException, InterruptedException, AdminException {
    while (true) {
      List<CompletableFuture<Boolean>> batch = new ArrayList<>();
      CompletableFuture<Boolean> first = requests.poll(INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      if (first != null) {
        batch.add(first);
        requests.drainTo(batch);
      }
      checkAwaitedBases(probes);
      boolean isComplete;
      try (ConnectionPool.Lease lease = pool.borrow()) {
        Duration minAge = batch.isEmpty() ? MIN_ENTRY_AGE : Duration.ZERO;
        boolean isWaiting =
            merger.isWaitingForBase()
                || UnreportedConflicts.hasEntries(lease.getConnection(), minAge);
        isComplete =
            !isWaiting || tryReport(new UnreportedConflicts(lease.getConnection()), probes);
      }
      batch.forEach(request -> request.complete(isComplete));
    }
  }

  /**
   * Returns the earlier changes that any active office still has, and the counters that row
   * recovery will add, or null if an office does not answer. A fenced office counts as retired,
   * because the promotion can be waiting for the caller.
   */
  public static @Nullable VersionVector findSurvivingChanges(ProbeService probes)
      throws InterruptedException, AdminException {
    SurvivorSearch search = new SurvivorSearch();
    return runSearch(probes, search, probes::isFenced) == null
        ? search.getSurvivingChanges()
        : null;
  }

  /** Returns the answers to a probe that an office has not answered, or null if there is none. */
  private static @Nullable ProbeAnswers runSearch(
      ProbeService probes, SurvivorSearch search, IntPredicate isExcluded)
      throws InterruptedException, AdminException {
    while (search.needsProbe()) {
      ProbeAnswers answers = runProbe(probes).withoutOffices(isExcluded);
      if (!search.recordProbe(answers)) {
        return answers;
      }
    }
    return null;
  }

  private static ProbeAnswers runProbe(ProbeService probes)
      throws InterruptedException, AdminException {
    return probes.runProbe(new Probe(null, PROBE_TIMEOUT.toMillis(), Set.of(), null)).toAnswers();
  }

  /** Returns those of {@code changes} that their own office and all reachable ones lack. */
  public static VersionVector findLostChanges(ProbeService probes, VersionVector changes)
      throws InterruptedException {
    try {
      ProbeAnswers answers = runProbe(probes);
      return changes.filterOffices(answers.doneIds()::contains).subtract(answers.captured());
    } catch (AdminException e) {
      // The agent's session has ended, and the next one asks again.
      return VersionVector.EMPTY;
    }
  }

  /**
   * Ends the waits for bases that no reachable office has. The office that made a change had its
   * base, so that office must answer unless it is retired or fenced.
   */
  private void checkAwaitedBases(ProbeService probes) throws InterruptedException, AdminException {
    VersionVector logged = replication.getLoggedVersionVector();
    Set<ChangeId> previousBases = awaitedBases;
    awaitedBases = baseGate.getAwaitedBases();
    if (awaitedBases.stream()
        .anyMatch(base -> previousBases.contains(base) && !logged.contains(base))) {
      ProbeAnswers answers = runProbe(probes).withoutOffices(probes::isFenced);
      baseGate.recordSurvivingChanges(
          logged.filterOffices(answers::hasAnsweredOrLeft), answers.captured().union(logged));
    }
  }

  private boolean tryReport(UnreportedConflicts conflicts, ProbeService probes)
      throws SQLException, InterruptedException, AdminException {
    SurvivorSearch search = new SurvivorSearch();
    ProbeAnswers incompleteAnswers = runSearch(probes, search, officeId -> false);
    if (incompleteAnswers != null) {
      int loserCount = conflicts.reportLosers(incompleteAnswers::isLost);
      if (loserCount > 0) {
        LOG.warn(
            "reported {} conflicts that waited for changes that no reachable office has",
            loserCount);
      }
      return false;
    }
    Deadline deadline = Deadline.after(APPLY_TIMEOUT);
    while (!search.provesLoss(replication.getCheckedVersionVector())) {
      if (deadline.isExpired()) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    merger.recordDestroyedBases(conflicts.getLastSequenceNumber());
    int entryCount = conflicts.reportEntries();
    if (entryCount > 0) {
      LOG.warn("reported {} conflicts that waited for changes that no office has", entryCount);
    }
    return true;
  }
}
