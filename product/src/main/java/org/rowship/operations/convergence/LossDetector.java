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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.ChangeId;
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

  /**
   * One probe misses a change that moves to an office that has answered, from one that then loses
   * its disk and answers.
   */
  private static final int PROBE_COUNT = 2;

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
   * recovery will add, or null if an office does not answer.
   */
  public static @Nullable VersionVector findSurvivingChanges(ProbeService probes)
      throws InterruptedException, AdminException {
    return findSurvivingChanges(probes, incompleteResult -> {});
  }

  private static @Nullable VersionVector findSurvivingChanges(
      ProbeService probes, Consumer<Probe.Result> onIncomplete)
      throws InterruptedException, AdminException {
    VersionVector surviving = VersionVector.EMPTY;
    for (int index = 0; index < PROBE_COUNT; index++) {
      Probe.Result result = probes.runProbe(new Probe(null, PROBE_TIMEOUT.toMillis(), Set.of()));
      if (!result.doneIds().containsAll(result.activeIds())) {
        onIncomplete.accept(result);
        return null;
      }
      surviving = surviving.union(result.collectClaimedChanges());
    }
    return surviving;
  }

  /** Returns those of {@code changes} that their own office and all reachable ones lack. */
  public static VersionVector findLostChanges(ProbeService probes, VersionVector changes)
      throws InterruptedException {
    try {
      Probe.Result result = probes.runProbe(new Probe(null, PROBE_TIMEOUT.toMillis(), Set.of()));
      return changes.filterOffices(result.doneIds()::contains).subtract(result.captured());
    } catch (AdminException e) {
      // The agent's session has ended, and the next one asks again.
      return VersionVector.EMPTY;
    }
  }

  /** Returns whether no answering office has {@code id}, and its own has answered or is retired. */
  private static boolean isLost(Probe.Result result, ChangeId id) {
    return hasAnsweredOrLeft(result, id.getOfficeId()) && !result.captured().contains(id);
  }

  /**
   * Ends the waits for bases that no reachable office has. The office that made a change had its
   * base, so that office must answer unless it is retired.
   */
  private void checkAwaitedBases(ProbeService probes) throws InterruptedException, AdminException {
    VersionVector logged = replication.getLoggedVersionVector();
    Set<ChangeId> previousBases = awaitedBases;
    awaitedBases = baseGate.getAwaitedBases();
    if (awaitedBases.stream()
        .anyMatch(base -> previousBases.contains(base) && !logged.contains(base))) {
      Probe.Result result = probes.runProbe(new Probe(null, PROBE_TIMEOUT.toMillis(), Set.of()));
      baseGate.recordSurvivingChanges(
          logged.filterOffices(id -> hasAnsweredOrLeft(result, id)),
          result.captured().union(logged));
    }
  }

  private static boolean hasAnsweredOrLeft(Probe.Result result, int officeId) {
    return result.doneIds().contains(officeId) || !result.activeIds().contains(officeId);
  }

  private boolean tryReport(UnreportedConflicts conflicts, ProbeService probes)
      throws SQLException, InterruptedException, AdminException {
    List<Probe.Result> incompleteResults = new ArrayList<>();
    VersionVector surviving = findSurvivingChanges(probes, incompleteResults::add);
    if (surviving == null) {
      int loserCount = conflicts.reportLosers(id -> isLost(incompleteResults.get(0), id));
      if (loserCount > 0) {
        LOG.warn(
            "reported {} conflicts that waited for changes that no reachable office has",
            loserCount);
      }
      return false;
    }
    Deadline deadline = Deadline.after(APPLY_TIMEOUT);
    while (!replication.getCheckedVersionVector().containsAll(surviving)) {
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
