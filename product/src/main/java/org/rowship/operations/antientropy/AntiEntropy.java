package org.rowship.operations.antientropy;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.recovery.HistoryGuard;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.operations.comparison.ComparisonProtocol;
import org.rowship.operations.comparison.SnapshotSet;
import org.rowship.operations.comparison.Transport;
import org.rowship.operations.status.AntiEntropyStatus;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.Deadline;
import org.rowship.platform.task.Signal;
import org.rowship.platform.text.TextTable;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.store.AbsentBases;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this office's copy with each neighbor's in the background, when {@link ComparisonStore}
 * says that it is due. Steps are spaced by the time budget of both offices.
 */
public final class AntiEntropy {
  private static final Logger LOG = LoggerFactory.getLogger(AntiEntropy.class);
  private static final Endpoint<ComparisonStore.Result, Json.Empty> RECORD_RESULT =
      new Endpoint<>("verify/record-result", ComparisonStore.Result.class, Json.Empty.class);
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(250);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(1);

  /** {@code rowship wait} probes more often than this. */
  private static final Duration WAITER_TIMEOUT = Duration.ofSeconds(15);

  /** A catch-up goes first. Most of its rows would be skipped as being in transit anyway. */
  private static final long MAX_BACKLOG_ROW_COUNT = 50_000;

  /** A neighbor that has failed this many steps in a row no longer delays the others. */
  private static final int MAX_SHARED_FAILURE_COUNT = 4;

  private final Replication replication;
  private final HistoryGuard historyGuard;
  private final Supplier<Catalog> catalogs;
  private final ConnectionPool connections;
  private final Rpc rpc;
  private final Signal signal = new Signal();
  private final Map<Integer, Run> runs = new HashMap<>();
  private List<Integer> knownNeighborIds = List.of();
  private volatile Deadline waiterDeadline = Deadline.now();
  private volatile @Nullable AntiEntropyStatus status;

  /** An incomplete comparison. It outlasts an outage of the link. */
  private static final class Run {
    final ComparisonStore.Neighbor neighbor;
    final NeighborComparison comparison;
    long lastStepNanos = System.nanoTime();
    Duration delay = Duration.ZERO;
    @Nullable String lastError;
    boolean hasExpeditedStep;

    /** The consecutive steps that failed at this neighbor, and not at all of them. */
    int ownFailureCount;

    Run(ComparisonStore.Neighbor neighbor, NeighborComparison comparison) {
      this.neighbor = neighbor;
      this.comparison = comparison;
    }
  }

  public AntiEntropy(
      Replication replication,
      HistoryGuard historyGuard,
      Supplier<Catalog> catalogs,
      ConnectionPool connections,
      Rpc rpc) {
    this.replication = replication;
    this.historyGuard = historyGuard;
    this.catalogs = catalogs;
    this.connections = connections;
    this.rpc = rpc;
    rpc.register(
        RECORD_RESULT,
        (senderId, result) -> {
          connections.run(
              connection -> new ComparisonStore(connection).writeResult(senderId, result));
          signal.notifyWaiter();
          return new Json.Empty();
        });
  }

  /** Returns null until it has been read from the database. */
  public @Nullable AntiEntropyStatus getStatus() {
    return status;
  }

  /**
   * Returns whether an urgent comparison is pending, and lets it run without delays for a few
   * seconds.
   */
  public boolean expediteUrgentWork() throws SQLException {
    boolean isPending =
        connections.call(
            connection ->
                new ComparisonStore(connection)
                    .hasUrgentWork(replication.getCandidateNeighborIds()));
    if (isPending) {
      waiterDeadline = Deadline.after(WAITER_TIMEOUT);
      signal.notifyWaiter();
    }
    return isPending;
  }

  public void run() throws SQLException, InterruptedException {
    while (true) {
      Duration interval = IDLE_POLL_INTERVAL;
      List<ComparisonStore.Neighbor> neighbors =
          connections.call(connection -> readNeighbors(new ComparisonStore(connection)));
      long nowNanos = System.nanoTime();
      List<Run> expedited = new ArrayList<>();
      for (ComparisonStore.Neighbor neighbor : neighbors) {
        Run run = runs.get(neighbor.peerId());
        if (run == null ? neighbor.isDue() : neighbor.isUrgent() && !run.neighbor.isUrgent()) {
          run = createRun(neighbor);
        }
        if (run != null && isReady(run, nowNanos)) {
          runs.put(neighbor.peerId(), run);
          if (isExpedited(run)) {
            expedited.add(run);
          } else {
            runStep(List.of(run), /* isExpedited= */ false);
          }
          interval = Duration.ZERO;
        } else if (run != null) {
          interval = Comparators.min(interval, POLL_INTERVAL);
        }
      }
      for (List<Run> group : groupRuns(selectRuns(expedited))) {
        runStep(group, /* isExpedited= */ true);
      }
      signal.await(interval);
    }
  }

  private Run createRun(ComparisonStore.Neighbor neighbor) {
    return new Run(neighbor, new NeighborComparison(replication.getOfficeId(), neighbor.peerId()));
  }

  /**
   * Returns the expedited runs that take a step now. New ones wait until no started one makes
   * progress, and then start together, so that they can share all their scans.
   */
  private List<Run> selectRuns(List<Run> expedited) {
    List<Run> selected = new ArrayList<>();
    List<Run> waiting = new ArrayList<>();
    expedited.forEach(run -> (run.hasExpeditedStep ? selected : waiting).add(run));
    if (selected.stream().allMatch(run -> run.lastError != null)) {
      boolean needsRestart =
          waiting.stream().map(run -> run.comparison.getPosition()).distinct().count() > 1;
      for (Run run : waiting) {
        Run started = needsRestart ? createRun(run.neighbor) : run;
        started.hasExpeditedStep = true;
        runs.put(run.neighbor.peerId(), started);
        selected.add(started);
      }
    }
    return selected;
  }

  /** A comparison with a partial office scans other keys, so it has a group of its own. */
  private Collection<List<Run>> groupRuns(List<Run> selected) {
    Topology topology = replication.getTopology();
    return selected.stream()
        .collect(
            Collectors.<Run, Object>groupingBy(
                run ->
                    topology.isPartial(replication.getOfficeId())
                            || topology.isPartial(run.neighbor.peerId())
                            || run.ownFailureCount >= MAX_SHARED_FAILURE_COUNT
                        ? run
                        : run.comparison.getPosition()))
        .values();
  }

  private List<ComparisonStore.Neighbor> readNeighbors(ComparisonStore store) throws SQLException {
    Topology topology = replication.getTopology();
    List<Integer> neighborIds = replication.getCandidateNeighborIds();
    if (replication.hasRows() && !neighborIds.equals(knownNeighborIds)) {
      store.reassignRequests(neighborIds);
      knownNeighborIds = neighborIds;
    }
    // The comparisons follow the configured tree, so that a failover starts no scan of the tables.
    // A request for another candidate stays with it, and is served over the route.
    List<Integer> treeNeighborIds = replication.getNeighborIds();
    List<ComparisonStore.Neighbor> neighbors =
        store.readNeighbors(neighborIds, replication.getParentId()).stream()
            .filter(
                neighbor ->
                    treeNeighborIds.contains(neighbor.peerId()) || !neighbor.requestIds().isEmpty())
            .toList();
    runs.keySet()
        .retainAll(
            neighbors.stream()
                .filter(ComparisonStore.Neighbor::isDue)
                .map(ComparisonStore.Neighbor::peerId)
                .toList());
    status =
        new AntiEntropyStatus(
            store.readRepairedRowCount(),
            neighbors.stream()
                .map(neighbor -> describeNeighbor(neighbor, topology.getName(neighbor.peerId())))
                .toList());
    return neighbors;
  }

  private AntiEntropyStatus.Neighbor describeNeighbor(
      ComparisonStore.Neighbor neighbor, String name) {
    Run run = runs.get(neighbor.peerId());
    Set<String> differences = new LinkedHashSet<>(neighbor.lastResult().differences());
    if (run != null) {
      differences.addAll(run.comparison.listDifferences());
    }
    return new AntiEntropyStatus.Neighbor(
        name,
        neighbor.isDue(),
        neighbor.ageSeconds(),
        neighbor.lastResult().differingRowCount(),
        List.copyOf(differences),
        run == null ? null : run.lastError,
        neighbor.isUrgent()
            ? Long.valueOf(run == null ? 0 : run.comparison.getComparedRowCount())
            : null);
  }

  private boolean isExpedited(Run run) {
    return run.neighbor.isUrgent() && !waiterDeadline.isExpired();
  }

  private boolean isReady(Run run, long nowNanos) {
    Duration delay = run.delay;
    if (isExpedited(run)) {
      delay = run.lastError == null ? Duration.ZERO : MIN_RETRY_DELAY;
    }
    int nextHopId = replication.getRoute().getNextHopId(run.neighbor.peerId());
    return (delay.isZero() || nowNanos - run.lastStepNanos >= delay.toNanos())
        && replication.hasRows()
        && !replication.getUnmergedNeighborIds().contains(nextHopId)
        && replication
                .getLoggedVersionVector()
                .subtract(replication.getAppliedVersionVector())
                .getCount()
            < MAX_BACKLOG_ROW_COUNT
        && replication.getPeerStatuses().stream()
            .anyMatch(
                peer ->
                    peer.peerId() == nextHopId
                        && peer.connected()
                        && peer.snapshotTransfer() == null
                        && peer.backlogRows() < MAX_BACKLOG_ROW_COUNT);
  }

  /** The runs of {@code group} fail together, so that their positions stay equal. */
  private void runStep(List<Run> group, boolean isExpedited) throws InterruptedException {
    List<NeighborComparison> comparisons = group.stream().map(run -> run.comparison).toList();
    List<Office> offices =
        replication.getTopology().offices().stream()
            .filter(office -> comparisons.stream().anyMatch(pair -> pair.includesOffice(office)))
            .toList();
    SnapshotSet snapshots =
        new SnapshotSet(
            Transport.createForAgent(rpc),
            offices,
            isExpedited ? ComparisonProtocol.Mode.EXPEDITED : ComparisonProtocol.Mode.BACKGROUND,
            REQUEST_TIMEOUT);
    Exception failure = null;
    try (snapshots) {
      if (group.get(0).neighbor.isUrgent()) {
        snapshots.openCurrentSnapshots(REQUEST_TIMEOUT);
      } else {
        snapshots.openSnapshots(REQUEST_TIMEOUT);
      }
      new ComparisonStep(connections, snapshots, comparisons, isExpedited).run(catalogs.get());
    } catch (IOException | SQLException | RuntimeException e) {
      failure = e;
      countOwnFailures(group, snapshots.getOffices());
    }
    for (Run run : group) {
      finishStep(run, failure, snapshots.getBudgetDelay());
    }
    long nowNanos = System.nanoTime();
    group.forEach(run -> run.lastStepNanos = nowNanos);
  }

  private static void countOwnFailures(List<Run> group, List<Office> answeringOffices) {
    List<Run> failed =
        group.stream()
            .filter(
                run -> answeringOffices.stream().filter(run.comparison::includesOffice).count() < 2)
            .toList();
    if (failed.size() < group.size()) {
      failed.forEach(run -> run.ownFailureCount++);
    }
  }

  private void finishStep(Run run, @Nullable Exception stepFailure, Duration budgetDelay)
      throws InterruptedException {
    Exception failure = stepFailure;
    ComparisonStore.Result result = run.comparison.getResult();
    if (failure == null && result != null) {
      try {
        completeRun(run, result);
      } catch (IOException | SQLException | RuntimeException e) {
        failure = e;
      }
    }
    Duration retryDelay = Duration.ZERO;
    if (failure == null) {
      run.lastError = null;
      run.ownFailureCount = 0;
    } else {
      LOG.debug("the comparison with office {} will be repeated", run.neighbor.peerId(), failure);
      retryDelay =
          run.lastError == null
              ? MIN_RETRY_DELAY
              : Comparators.min(run.delay.multipliedBy(2), MAX_RETRY_DELAY);
      run.lastError = String.valueOf(failure.getMessage());
    }
    run.delay = Comparators.max(retryDelay, budgetDelay);
  }

  private void completeRun(Run run, ComparisonStore.Result result)
      throws SQLException, IOException, InterruptedException {
    int peerId = run.neighbor.peerId();
    historyGuard.deleteProvenRows(peerId);
    rpc.call(peerId, RECORD_RESULT, result, REQUEST_TIMEOUT);
    connections.run(
        connection -> {
          ComparisonStore store = new ComparisonStore(connection);
          store.writeResult(peerId, result);
          store.completeRequests(run.neighbor);
          if (result.differences().isEmpty()) {
            AbsentBases.deleteEntries(connection, run.neighbor.absentBaseEntryIds());
          }
        });
    runs.remove(peerId);
    if (!result.equals(run.neighbor.lastResult())) {
      result
          .differences()
          .forEach(
              difference -> LOG.warn("anti-entropy: {}", TextTable.escapeControls(difference)));
    }
  }
}
