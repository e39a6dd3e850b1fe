package org.rowship.cluster.bench;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.rowship.cluster.process.Parallel;
import org.rowship.cluster.process.Polling;
import org.rowship.cluster.proxy.LinkTraffic;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;

/**
 * Under live traffic, cuts off a depot, edits on both sides, heals the link and checks all copies.
 */
public final class Scenario {
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final double RATE_TABLE_SHARE = 0.01;
  private static final int MARKER_ROUND_COUNT = 3;

  private final Deployment deployment;
  private final FreightNetwork network;
  private final ScenarioOptions options;
  private final PrintStream log;
  private final ShipmentNumbers numbers;
  private final LiveTraffic traffic;
  private final LatencyProbe probe;
  private final List<OfficeMonitor> monitors = new ArrayList<>();
  private final String depot;
  private int markerRound;

  /** The counters at one moment. */
  private record Sample(
      long nanos, long editCount, long depotEditCount, LinkTraffic depotTraffic) {}

  /** Prepares one run. Earlier runs on the same offices must have had the same sizes. */
  public Scenario(Deployment deployment, ScenarioOptions options, PrintStream log)
      throws SQLException {
    this.deployment = deployment;
    this.options = options;
    this.log = log;
    network = new FreightNetwork(options);
    depot = network.getReturningName();
    int runIndex;
    try (Connection connection = deployment.getHead().connect()) {
      runIndex =
          Sql.queryInt(connection, "SELECT max(round) / ? + 1 FROM marker", MARKER_ROUND_COUNT);
    }
    markerRound = runIndex * MARKER_ROUND_COUNT;
    numbers = new ShipmentNumbers(options, runIndex);
    traffic = new LiveTraffic(deployment, network, numbers, options, RATE_TABLE_SHARE);
    probe = new LatencyProbe((long) runIndex << Integer.SIZE);
  }

  /** A failure of any writer ends the run, as the cause of the exception. */
  public ScenarioResult run() throws ExecutionException, InterruptedException {
    try (TaskGroup tasks = new TaskGroup()) {
      CompletableFuture<ScenarioResult> result = new CompletableFuture<>();
      tasks.start("scenario", () -> result.complete(runPhases(tasks)));
      tasks.start("failure-watcher", () -> result.completeExceptionally(tasks.awaitFailure()));
      return result.get();
    }
  }

  private ScenarioResult runPhases(TaskGroup tasks)
      throws IOException, SQLException, InterruptedException {
    prepareOffices(tasks);
    Totals saved;
    long conflictCount = options.computeConflictCount();
    try (Connection connection = deployment.getHead().connect()) {
      saved = Totals.query(connection);
      conflictCount += ResultChecker.countConflicts(connection, options.workload());
    }
    ScenarioResult.Phase before = startLiveTraffic(tasks);

    List<String> cutNames = network.getCutNames();
    String cutText = cutNames.size() == 1 ? depot : cutNames.size() + " depots";
    printLine(
        "Cutting off %s: it changes %,d shipments, the others %,d, and both the same %,d",
        cutText,
        options.backlogRowCount(),
        options.missedRowCount(),
        options.computeConflictCount());
    setLinksCut(true);
    Sample cut = takeSample();
    saved = saved.add(writeBacklogs());
    // After a real outage, the first change of each page logs its image.
    Parallel.forEach(deployment.getOffices(), office -> office.executeAsAdmin("CHECKPOINT"));
    Markers markers = writeMarkers();
    new Markers(markers.round(), monitors.size() - cutNames.size())
        .waitUntilApplied(
            monitors.stream().filter(monitor -> !cutNames.contains(monitor.getName())).toList(),
            options.timeout(),
            log);

    printLine("Healing the link of %s", cutText);
    Map<String, OfficeSample> healSamples = sampleOffices();
    Sample heal = takeSample();
    double healEpochSeconds = System.currentTimeMillis() / 1e3;
    setLinksCut(false);
    Map<String, OfficeSample> caughtUpSamples =
        markers.waitUntilApplied(monitors, options.timeout(), log);
    Sample caughtUp = takeSample();
    printLine("Every office has caught up after %.1f s", computeSeconds(heal, caughtUp));
    ScenarioResult.Phase during = summarizePhase(heal, caughtUp, healSamples, caughtUpSamples);

    probe.stopWriting();
    saved = saved.add(traffic.stop());
    Sample stop = takeSample();
    printLine("Stopped after %,d live edits; checking all copies", stop.editCount());
    writeMarkers().waitUntilApplied(monitors, options.timeout(), log);
    return new ScenarioResult(
        options,
        healEpochSeconds,
        computeSeconds(heal, caughtUp),
        computeSeconds(stop, takeSample()),
        network.getProbeSourceName() + " to " + network.getProbeTargetName(),
        before,
        during,
        computeWireCost(cut, heal, caughtUp),
        getPeakRssBytes(true),
        getPeakRssBytes(false),
        saved,
        ResultChecker.findProblems(
            deployment.getOffices(), options.workload(), saved, conflictCount));
  }

  private void setLinksCut(boolean isCut) throws IOException {
    for (String name : network.getCutNames()) {
      deployment.setLinkCut(name, isCut);
    }
  }

  /** A partial depot cannot edit the others' rows, so the head office changes those. */
  private Totals writeBacklogs() throws IOException, SQLException {
    if (!network.isScoped() || options.missedRowCount() == 0) {
      return new Backlog(options, numbers)
          .writeEdits(
              deployment.getOffice(depot),
              network.getConnectedWriterNames().stream().map(deployment::getOffice).toList());
    }
    long firstId = network.getSites().getLastLiveNumber() + 1;
    MassUpdate.updateShipments(
        deployment.getHead(), firstId, options.rowCount(), options.rowCount());
    try (Connection connection = deployment.getHead().connect()) {
      long updateCount =
          Sql.queryLong(
              connection,
              "SELECT count(*) FROM shipment WHERE id BETWEEN ? AND ?",
              firstId,
              options.rowCount());
      return new Totals(0, updateCount, 0, 0);
    }
  }

  private void prepareOffices(TaskGroup tasks)
      throws IOException, SQLException, InterruptedException {
    for (BenchOffice office : deployment.getOffices()) {
      office.waitUntilHasRows(options.timeout());
      monitors.add(tasks.register(new OfficeMonitor(office)));
    }
    deployment.slowLinks(options.delayMs(), options.bandwidthMbitS());
    Parallel.forEach(
        deployment.getOffices(), office -> office.executeAsAdmin("VACUUM ANALYZE shipment"));
    writeMarkers().waitUntilApplied(monitors, options.timeout(), log);
  }

  /** Returns the measurements of the undisturbed network, taken after a warm-up. */
  private ScenarioResult.Phase startLiveTraffic(TaskGroup tasks)
      throws IOException, InterruptedException {
    probe.start(
        deployment.getOffice(network.getProbeSourceName()),
        deployment.getOffice(network.getProbeTargetName()),
        tasks);
    traffic.start(tasks);
    printLine("Warming up with %,d live edits/s", options.editsPerSecond());
    printLiveProgress(options.liveDuration().toNanos() / 2);
    printLine("Measuring live traffic");
    Map<String, OfficeSample> startSamples = sampleOffices();
    Sample start = takeSample();
    printLiveProgress(options.liveDuration().toNanos());
    return summarizePhase(start, takeSample(), startSamples, sampleOffices());
  }

  private void printLiveProgress(long durationNanos) throws IOException, InterruptedException {
    long stepCount = Math.max(1, durationNanos / PROGRESS_INTERVAL_NANOS);
    for (long step = 0; step < stepCount; step++) {
      Sample start = takeSample();
      TimeUnit.NANOSECONDS.sleep(durationNanos / stepCount);
      printLine("  %s", summarizeArrived(start, takeSample(), List.of()).formatText());
    }
  }

  private Markers writeMarkers() throws IOException {
    return Markers.write(markerRound++, deployment.getOffices());
  }

  private Map<String, OfficeSample> sampleOffices() throws IOException {
    Map<String, OfficeSample> samples = new ConcurrentHashMap<>();
    Parallel.forEach(monitors, monitor -> samples.put(monitor.getName(), monitor.takeSample()));
    return samples;
  }

  /** Waits for the interval's last probes first, since they may be the slowest. */
  private ScenarioResult.Phase summarizePhase(
      Sample start,
      Sample end,
      Map<String, OfficeSample> startSamples,
      Map<String, OfficeSample> endSamples)
      throws IOException {
    Polling.waitUntil("the probes", options.timeout(), () -> probe.hasArrived(end.nanos()));
    List<ScenarioResult.OfficeResult> offices = new ArrayList<>();
    for (OfficeMonitor monitor : monitors) {
      String name = monitor.getName();
      OfficeSample first = requireNonNull(startSamples.get(name));
      OfficeSample last = requireNonNull(endSamples.get(name));
      offices.add(
          new ScenarioResult.OfficeResult(
              name,
              last.computeUsageSince(first),
              traffic.summarizeCommits(name, first.nanos(), last.nanos())));
    }
    return summarizeArrived(start, end, offices);
  }

  private ScenarioResult.Phase summarizeArrived(
      Sample start, Sample end, List<ScenarioResult.OfficeResult> offices) {
    return new ScenarioResult.Phase(
        (end.editCount() - start.editCount()) / computeSeconds(start, end),
        probe.summarizeInterval(start.nanos(), end.nanos()),
        offices);
  }

  private ScenarioResult.WireCost computeWireCost(Sample cut, Sample heal, Sample end) {
    long depotEditCount = end.depotEditCount() - cut.depotEditCount();
    long otherEditCount = end.editCount() - cut.editCount() - depotEditCount;
    long upByteCount = end.depotTraffic().upByteCount() - heal.depotTraffic().upByteCount();
    long downByteCount = end.depotTraffic().downByteCount() - heal.depotTraffic().downByteCount();
    return new ScenarioResult.WireCost(
        (double) upByteCount / Math.max(1, options.countBacklogChanges() + depotEditCount),
        (double) downByteCount / Math.max(1, options.countMissedChanges() + otherEditCount));
  }

  private long getPeakRssBytes(boolean ofDepots) throws SQLException {
    long peakBytes = 0;
    for (OfficeMonitor monitor : monitors) {
      if (network.getDepotNames().contains(monitor.getName()) == ofDepots) {
        peakBytes = Math.max(peakBytes, monitor.readAgentPeakRssBytes());
      }
    }
    return peakBytes;
  }

  private Sample takeSample() throws IOException {
    return new Sample(
        System.nanoTime(),
        traffic.getEditCount(),
        traffic.getEditCount(depot),
        deployment.getLinkTraffic(depot));
  }

  private static double computeSeconds(Sample start, Sample end) {
    return (end.nanos() - start.nanos()) / 1e9;
  }

  @FormatMethod
  private void printLine(String format, Object... arguments) {
    log.println(String.format(Locale.ROOT, format, arguments));
  }
}
