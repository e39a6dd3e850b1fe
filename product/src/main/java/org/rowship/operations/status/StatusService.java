package org.rowship.operations.status;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.token.TokenCall;
import org.rowship.core.topology.OfficeRelease;
import org.rowship.core.topology.Topology;
import org.rowship.operations.status.NetworkStatus.Problem;
import org.rowship.operations.status.NetworkStatus.Severity;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;
import org.rowship.platform.text.Units;
import org.rowship.replication.progress.Replication;

/** The status of the whole tree, at one office. */
public final class StatusService {
  public static final Endpoint<StatusRequest, NetworkStatus> GET =
      new Endpoint<>("status/get", StatusRequest.class, NetworkStatus.class);

  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration DATABASE_TIMEOUT = Duration.ofSeconds(20);

  /** Bounds the traffic of a console or a watch to 40 reports a second. */
  private static final Duration CONTINUOUS_AGE_PER_OFFICE = Duration.ofMillis(25);

  private final Replication replication;
  private final Supplier<Map<Integer, OfficeRelease>> releases;
  private final ReportSampler sampler;
  private final ReportExchange exchange;
  private final StatusStore store = new StatusStore();
  private final LagHistory history = new LagHistory();

  public StatusService(
      Replication replication,
      Rpc rpc,
      Supplier<List<Integer>> suspendingIds,
      Supplier<List<TokenCall>> tokenCalls,
      Supplier<Map<Integer, OfficeRelease>> releases,
      Supplier<@Nullable AntiEntropyStatus> antiEntropy) {
    this.releases = releases;
    this.replication = replication;
    sampler =
        new ReportSampler(
            replication, suspendingIds, tokenCalls, StatusService::getMonotonicMillis);
    exchange =
        new ReportExchange(
            replication,
            rpc,
            () -> sampler.createReport(antiEntropy.get()),
            StatusService::getMonotonicMillis);
  }

  public void start(ConnectionPool pool, TaskGroup tasks) {
    tasks.startPeriodic(
        "status-sampler",
        ReportSampler.INTERVAL,
        tasks.isolateFailures(
            () -> {
              sampler.recordSample();
              exchange.pullDueReports();
            }));
    tasks.start(
        "status-store",
        tasks.isolateFailures(
            () -> store.run(pool, exchange, () -> createStatus(StatusRequest.ONCE))));
  }

  /** Asks the reachable offices for current reports. Blocks for a few seconds at most. */
  public NetworkStatus getStatus(StatusRequest request) throws InterruptedException {
    int officeCount = replication.getTopology().offices().size();
    exchange.refreshReports(
        request.continuous() ? CONTINUOUS_AGE_PER_OFFICE.multipliedBy(officeCount) : Duration.ZERO,
        REFRESH_TIMEOUT);
    store.requestUpdate(STORE_TIMEOUT);
    return createStatus(request);
  }

  public LagHistory getHistory() {
    return history;
  }

  /** Returns why this office's database counts as down although the session runs, or null. */
  public @Nullable String findDatabaseProblem() {
    Duration overdue = store.getOverdueTime();
    return overdue.compareTo(DATABASE_TIMEOUT) < 0
        ? null
        : "the database has not answered a query for "
            + Units.formatSeconds((double) overdue.toSeconds());
  }

  private NetworkStatus createStatus(StatusRequest request) {
    Topology topology = replication.getTopology();
    String ownName = topology.getName(replication.getOfficeId());
    List<OfficeStatus> offices =
        TreeAnalyzer.analyzeOffices(
            topology, replication.getOfficeId(), exchange.getReports(), releases.get());
    List<Problem> problems = new ArrayList<>();
    String databaseProblem = findDatabaseProblem();
    if (databaseProblem != null) {
      problems.add(new Problem(Severity.CRITICAL, ownName, databaseProblem));
    }
    offices.forEach(office -> problems.addAll(ProblemFinder.findProblems(office, request)));
    problems.addAll(ProblemFinder.findIncompleteUpgrades(offices, releases.get()));
    problems.sort(Comparator.comparing(Problem::severity).reversed());
    NetworkStatus status =
        new NetworkStatus(
            ownName,
            Instant.now(),
            problems.isEmpty() ? Severity.OK : problems.get(0).severity(),
            problems,
            store.getOpenConflictCount(),
            estimateSeconds(offices),
            offices);
    history.addStatus(status);
    return status;
  }

  private static @Nullable Double estimateSeconds(List<OfficeStatus> offices) {
    double seconds =
        offices.stream()
            .mapToDouble(
                office ->
                    Objects.requireNonNullElse(
                        office.secondsToConverge(), Double.POSITIVE_INFINITY))
            .max()
            .orElse(0);
    return Double.isInfinite(seconds) ? null : seconds;
  }

  private static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
