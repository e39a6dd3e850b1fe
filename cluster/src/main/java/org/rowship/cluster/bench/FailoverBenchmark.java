package org.rowship.cluster.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.rowship.cluster.bench.FailoverResult.Distribution;
import org.rowship.cluster.bench.StallSeries.Stall;
import org.rowship.cluster.process.Parallel;
import org.rowship.cluster.process.Polling;
import org.rowship.core.topology.Office;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;

/**
 * Under live traffic, measures the stalls between healthy offices while a hub or the head office
 * fails and returns, or is replaced. It only observes, so the fault can come from anywhere.
 */
public final class FailoverBenchmark {
  private static final Duration ROUTE_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_FULLY_OBSERVED_OFFICE_COUNT = 40;
  private static final String ACTIVE_OFFICES = "SELECT name FROM rowship.office WHERE NOT retired";

  private final ScenarioOptions options;
  private final PrintStream log;
  private final BenchOffice failingOffice;
  private final List<BenchOffice> healthyOffices;
  private final List<BenchOffice> observedOffices;
  private final BenchOffice fullOffice;
  private final LiveTraffic traffic;
  private final Heartbeats heartbeats;
  private final List<TokenProbe> tokenProbes = new ArrayList<>();
  private final Map<String, Boolean> usesFallbackByName = new ConcurrentHashMap<>();
  private final Map<String, String> fallbacksByName = new ConcurrentHashMap<>();
  private volatile boolean isFailingOfficeRetired;

  /** The offices can have had earlier runs of any benchmark with the same {@code --rows}. */
  public FailoverBenchmark(
      Deployment deployment, ScenarioOptions options, String failingName, PrintStream log)
      throws IOException, SQLException, InterruptedException {
    this.options = options;
    this.log = log;
    FreightNetwork network = new FreightNetwork(options);
    checkFailingOffice(network, failingName);
    failingOffice = deployment.getOffice(failingName);
    List<String> observedNames = selectObservedNames(network, failingName);
    List<BenchOffice> depots =
        network.getDepotNames().stream()
            .filter(observedNames::contains)
            .map(deployment::getOffice)
            .toList();
    fullOffice = network.isScoped() ? deployment.getHead() : depots.get(depots.size() - 1);
    fullOffice.waitUntilHasRows(options.timeout());
    try (Connection connection = fullOffice.connectAsAdmin()) {
      List<String> activeNames = Sql.queryStrings(connection, ACTIVE_OFFICES);
      checkArgument(activeNames.contains(failingName), "--failing %s is retired", failingName);
      healthyOffices =
          deployment.getOffices().stream()
              .filter(office -> activeNames.contains(office.name()))
              .filter(office -> !office.equals(failingOffice))
              .toList();
      long remainingCount =
          Sql.queryLong(
              connection, "SELECT count(*) FROM shipment WHERE id <= ?", options.rowCount());
      ShipmentNumbers numbers = ShipmentNumbers.ofRemainingRows(options, remainingCount);
      traffic = new LiveTraffic(deployment, network, numbers, options, 0);
    }
    observedOffices =
        healthyOffices.stream().filter(office -> observedNames.contains(office.name())).toList();
    heartbeats = new Heartbeats(observedOffices, failingOffice);
    // Consecutive depots have different hubs.
    for (int index = 0; index < depots.size(); index++) {
      tokenProbes.add(new TokenProbe(depots.get(index), depots.get((index + 1) % depots.size())));
    }
  }

  /** Every office receives each heartbeat, so in a large network only some offices write them. */
  private static List<String> selectObservedNames(FreightNetwork network, String failingName) {
    List<String> childNames = network.getChildNames(failingName);
    return network.getOffices().stream()
        .filter(
            office ->
                network.getOffices().size() <= MAX_FULLY_OBSERVED_OFFICE_COUNT
                    || office.id() <= 1 + 2 * network.getHubNames().size()
                    || childNames.contains(office.name()))
        .map(Office::name)
        .toList();
  }

  public static void checkFailingOffice(FreightNetwork network, String name) {
    checkArgument(!network.getHubNames().isEmpty(), "a failover needs at least 5 offices");
    checkArgument(
        name.equals("head") || network.getHubNames().contains(name),
        "--failing is '%s', expected head or one of %s",
        name,
        network.getHubNames());
  }

  /** Starts {@code fault} after the warm-up. A failure of any client ends the run. */
  public FailoverResult run(TaskGroup.Task fault) throws ExecutionException, InterruptedException {
    try (TaskGroup tasks = new TaskGroup()) {
      CompletableFuture<FailoverResult> result = new CompletableFuture<>();
      tasks.start("benchmark", () -> result.complete(runPhases(tasks, fault)));
      tasks.start("failure-watcher", () -> result.completeExceptionally(tasks.awaitFailure()));
      return result.get();
    }
  }

  private FailoverResult runPhases(TaskGroup tasks, TaskGroup.Task fault)
      throws IOException, SQLException, InterruptedException {
    startProbes(tasks);
    Totals saved;
    long conflictCount;
    try (Connection connection = fullOffice.connect()) {
      saved = Totals.query(connection);
      conflictCount = ResultChecker.countConflicts(connection, options.workload());
    }
    log.printf("Warming up with %d live edits/s%n", options.editsPerSecond());
    traffic.start(tasks);
    tokenProbes.forEach(probe -> tasks.start("token-probe", probe::alternateUntilStopped));
    TimeUnit.NANOSECONDS.sleep(options.liveDuration().toNanos() / 2);
    waitUntilProbesArrive();
    long startNanos = System.nanoTime();
    TimeUnit.NANOSECONDS.sleep(options.liveDuration().toNanos() / 2);
    long readyNanos = System.nanoTime();
    long readyEditCount = traffic.getEditCount();
    waitUntilProbesArrive();

    log.println("Ready for the fault of " + failingOffice.name());
    tasks.start("fault", fault);
    waitUntilRouteReturns();
    long endNanos = System.nanoTime();
    double editsPerSecond =
        (traffic.getEditCount() - readyEditCount) * 1e9 / (endNanos - readyNanos);
    Stall outage = heartbeats.findOutage(startNanos, endNanos);

    log.println("Checking all copies");
    saved = saved.add(stopWriters());
    List<BenchOffice> activeOffices = new ArrayList<>(healthyOffices);
    if (!isFailingOfficeRetired) {
      activeOffices.add(failingOffice);
    }
    heartbeats.waitUntilLastArrive(activeOffices, options.timeout());
    return new FailoverResult(
        failingOffice.name(),
        outage.computeSeconds(),
        editsPerSecond,
        summarizePhase(startNanos, readyNanos),
        summarizePhase(readyNanos, outage.endNanos()),
        isFailingOfficeRetired ? null : summarizePhase(outage.endNanos(), endNanos),
        findPromotionStart(readyNanos)
            .map(nanos -> summarizePromotion(readyNanos, nanos))
            .orElse(null),
        fallbacksByName.values().stream()
            .collect(groupingBy(name -> name, TreeMap::new, counting())),
        saved,
        ResultChecker.findProblems(activeOffices, options.workload(), saved, conflictCount));
  }

  private void startProbes(TaskGroup tasks) throws IOException, SQLException, InterruptedException {
    for (BenchOffice office : healthyOffices) {
      office.waitUntilHasRows(options.timeout());
      tasks.start("route-reader-" + office.name(), () -> readRoute(office));
    }
    long startNanos = System.nanoTime();
    heartbeats.start(tasks);
    log.println("Waiting until all offices are current, and use their parents");
    waitUntil("the heartbeats", () -> heartbeats.haveArrivedSince(startNanos));
    waitUntil("a route that follows the tree", this::followsTree);
  }

  /** The view is up to 10 s old, which delays the end of a run but changes no measurement. */
  private void readRoute(BenchOffice office) throws SQLException, InterruptedException {
    try (Connection connection = office.connectAsAdmin()) {
      for (; ; Thread.sleep(ROUTE_POLL_INTERVAL.toMillis())) {
        Sql.forEachRow(
            connection,
            "SELECT uplink IS DISTINCT FROM parent, uplink FROM rowship.office_status WHERE office_id = ?",
            row -> {
              usesFallbackByName.put(office.name(), row.getBoolean(1));
              if (row.getBoolean(1) && row.getString(2) != null) {
                fallbacksByName.put(office.name(), row.getString(2));
              }
            },
            office.id());
        if (!Sql.queryStrings(connection, ACTIVE_OFFICES).contains(failingOffice.name())) {
          isFailingOfficeRetired = true;
        }
      }
    }
  }

  private boolean followsTree() {
    return usesFallbackByName.size() == healthyOffices.size()
        && !usesFallbackByName.containsValue(true);
  }

  private void waitUntilRouteReturns() throws IOException {
    waitUntil("a failover", () -> !followsTree() || isFailingOfficeRetired);
    log.println("The route has changed; waiting until it follows the tree again");
    long switchNanos = System.nanoTime();
    waitUntil(
        "the return or the replacement of " + failingOffice.name(),
        () -> isFailingOfficeRetired || heartbeats.hasFailingOfficeProgressedSince(switchNanos));
    waitUntil("the return to the tree", this::followsTree);
    waitUntilProbesArrive();
  }

  /** Afterwards, each stall that had begun before the call is recorded. */
  private void waitUntilProbesArrive() throws IOException {
    long nowNanos = System.nanoTime();
    waitUntil("the heartbeats", () -> heartbeats.haveArrivedSince(nowNanos));
    for (TokenProbe probe : tokenProbes) {
      waitUntil(
          "a handoff between " + probe.getName(), () -> probe.getSeries().hasStallSince(nowNanos));
    }
  }

  private void waitUntil(String description, Polling.Condition condition) throws IOException {
    Polling.waitUntil(description, options.timeout(), condition);
  }

  /** Returns the effect of all saved edits. */
  private Totals stopWriters() throws InterruptedException {
    Totals totals = traffic.stop();
    tokenProbes.forEach(TokenProbe::requestStop);
    for (TokenProbe probe : tokenProbes) {
      totals = totals.add(new Totals(0, 0, 0, probe.waitUntilStopped()));
    }
    heartbeats.stopWriting();
    return totals;
  }

  private FailoverResult.Phase summarizePhase(long fromNanos, long toNanos) {
    Map<String, Double> byOffice = new HashMap<>();
    Map<String, Double> byPair = new HashMap<>();
    for (BenchOffice reader : observedOffices) {
      heartbeats
          .getSeriesByWriter(reader)
          .forEach(
              (writer, series) -> {
                double seconds = series.findLongestStall(fromNanos, toNanos).computeSeconds();
                byOffice.merge(reader.name(), seconds, Math::max);
                byPair.put(writer.name() + " to " + reader.name(), seconds);
              });
    }
    Map<String, Double> tokens = new HashMap<>();
    for (TokenProbe probe : tokenProbes) {
      tokens.put(
          probe.getName(), probe.getSeries().findLongestStall(fromNanos, toNanos).computeSeconds());
    }
    return new FailoverResult.Phase(
        Distribution.of(byOffice), Distribution.of(byPair), Distribution.of(tokens));
  }

  /** Whoever runs the command inserts a row there first. Its age needs no synchronized clocks. */
  private Optional<Long> findPromotionStart(long fromNanos) throws IOException {
    Map<String, Long> nanosByName = new ConcurrentHashMap<>();
    Parallel.forEach(
        healthyOffices,
        office -> {
          try (Connection connection = office.connectAsAdmin()) {
            Sql.forEachRow(
                connection,
                "SELECT extract(epoch FROM clock_timestamp() - started_at) * 1e9 FROM promotion_start ORDER BY started_at",
                row -> nanosByName.put(office.name(), System.nanoTime() - (long) row.getDouble(1)));
          }
        });
    return nanosByName.values().stream().filter(nanos -> nanos >= fromNanos).min(Long::compare);
  }

  private Distribution summarizePromotion(long fromNanos, long promotionNanos) {
    return Distribution.of(
        tokenProbes.stream()
            .collect(
                toMap(
                    TokenProbe::getName,
                    probe ->
                        (probe.getSeries().findLongestStall(fromNanos, promotionNanos).endNanos()
                                - promotionNanos)
                            / 1e9)));
  }
}
