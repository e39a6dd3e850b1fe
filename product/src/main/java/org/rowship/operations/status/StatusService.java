package org.rowship.operations.status;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.token.TokenCall;
import org.rowship.core.route.Route;
import org.rowship.core.topology.OfficeRelease;
import org.rowship.core.topology.Topology;
import org.rowship.operations.status.NetworkStatus.Problem;
import org.rowship.operations.status.NetworkStatus.Severity;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.progress.Replication;

/** The status of the whole tree, at one office. */
public final class StatusService {
  public static final Endpoint<StatusRequest, NetworkStatus> GET =
      new Endpoint<>("status/get", StatusRequest.class, NetworkStatus.class);

  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration CERTIFICATE_INTERVAL = Duration.ofMinutes(1);

  /** Bounds the traffic of a console or a watch to 40 reports a second. */
  private static final Duration CONTINUOUS_AGE_PER_OFFICE = Duration.ofMillis(25);

  private final Replication replication;
  private final Supplier<Map<Integer, OfficeRelease>> releases;
  private final Supplier<Set<Integer>> unknownDialerIds;
  private final BooleanSupplier isRetired;
  private final HealthMonitor health;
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
      Supplier<@Nullable AntiEntropyStatus> antiEntropy,
      Supplier<Set<Integer>> unknownDialerIds,
      Supplier<List<String>> waitObstacles,
      BooleanSupplier isRetired) {
    this.isRetired = isRetired;
    this.unknownDialerIds = unknownDialerIds;
    this.releases = releases;
    this.replication = replication;
    health = new HealthMonitor(replication, waitObstacles);
    sampler =
        new ReportSampler(
            replication, suspendingIds, tokenCalls, StatusService::getMonotonicMillis);
    ReportExchange.LocalReporter reporter =
        new ReportExchange.LocalReporter() {
          @Override
          public OfficeReport createReport(Map<Integer, Long> unansweredMillisByNeighbor) {
            return sampler.createReport(
                antiEntropy.get(), health.getHealth(), unansweredMillisByNeighbor);
          }

          @Override
          public void refreshMeasurements() throws InterruptedException {
            health.requestUpdate();
          }
        };
    exchange = new ReportExchange(replication, rpc, reporter, StatusService::getMonotonicMillis);
  }

  /** {@code taskFailures} returns why background tasks are being retried. */
  public void start(
      ConnectionPool pool,
      Path tlsDirectory,
      Supplier<List<String>> taskFailures,
      TaskGroup tasks) {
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
            () ->
                store.run(
                    pool,
                    exchange,
                    () -> createStatus(StatusRequest.ONCE, exchange.getMaxBackgroundAge()))));
    tasks.start("status-health", tasks.isolateFailures(() -> health.run(pool, taskFailures)));
    tasks.startPeriodic(
        "status-certificates",
        CERTIFICATE_INTERVAL,
        tasks.isolateFailures(() -> health.readCertificates(tlsDirectory)));
  }

  /** Asks the reachable offices for current reports. Blocks for a few seconds at most. */
  public NetworkStatus getStatus(StatusRequest request) throws InterruptedException {
    int officeCount = replication.getTopology().offices().size();
    Duration maxAge =
        request.continuous() ? CONTINUOUS_AGE_PER_OFFICE.multipliedBy(officeCount) : Duration.ZERO;
    exchange.refreshReports(maxAge, REFRESH_TIMEOUT);
    store.requestUpdate();
    return createStatus(request, maxAge);
  }

  public LagHistory getHistory() {
    return history;
  }

  boolean isDatabaseResponding() {
    return health.getHealth().queryWaitSeconds() < OfficeHealth.UNRESPONSIVE_SECONDS;
  }

  private NetworkStatus createStatus(StatusRequest request, Duration maxReportAge) {
    Route route = replication.getRoute();
    Topology topology = route.getConfiguredTree();
    String ownName = topology.getName(replication.getOfficeId());
    ReportSet reports =
        new ReportSet(
            replication.getOfficeId(),
            exchange.getReports(),
            maxReportAge.plus(ReportSet.MAX_RESPONSE_TIME));
    List<OfficeStatus> offices = TreeAnalyzer.analyzeOffices(route, reports, releases.get());
    List<Problem> problems = new ArrayList<>();
    if (isRetired.getAsBoolean()) {
      problems.add(ProblemFinder.describeRetirement(ownName));
    }
    for (OfficeStatus office : offices) {
      problems.addAll(ProblemFinder.findProblems(office, request));
      problems.addAll(ProblemFinder.findBypassedLink(office, offices));
      problems.addAll(ProblemFinder.findIncompleteUpgrade(office, releases.get().get(office.id())));
    }
    unknownDialerIds
        .get()
        .forEach(id -> problems.add(ProblemFinder.describeUnknownDialer(topology, id)));
    StatusStore.ConflictCounts conflicts =
        isDatabaseResponding() ? store.getConflictCounts() : null;
    problems.sort(Comparator.comparing(Problem::severity).reversed());
    NetworkStatus status =
        new NetworkStatus(
            ownName,
            Instant.now(),
            problems.isEmpty() ? Severity.OK : problems.get(0).severity(),
            problems,
            conflicts == null ? null : conflicts.total(),
            conflicts == null ? Map.of() : conflicts.byTable(),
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
