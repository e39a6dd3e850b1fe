package org.rowship.cluster.bench;

import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.LocalOffice;
import org.rowship.cluster.process.Polling;
import org.rowship.cluster.proxy.LinkConditions;
import org.rowship.cluster.proxy.LinkTraffic;
import org.rowship.platform.task.TaskGroup;

/**
 * Under live traffic, cuts off a depot, edits on both sides, heals the link and checks all copies.
 */
public final class Scenario {
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long POLL_INTERVAL_MS = 20;

  private final LocalCluster cluster;
  private final FreightNetwork network;
  private final ScenarioOptions options;
  private final PrintStream log;
  private final LiveTraffic traffic;
  private final LatencyProbe probe = new LatencyProbe();
  private final List<Markers.Reader> readers = new ArrayList<>();
  private final String depot;

  /** The counters at one moment. */
  private record Sample(
      long nanos, long editCount, long depotEditCount, LinkTraffic depotTraffic) {}

  public Scenario(LocalCluster cluster, ScenarioOptions options, PrintStream log) {
    this.cluster = cluster;
    this.options = options;
    this.log = log;
    network = new FreightNetwork(options);
    traffic = new LiveTraffic(cluster, network, options);
    depot = network.getReturningName();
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
    ScenarioResult.Phase before = startLiveTraffic(tasks);

    printLine(
        "Cutting off %s: it changes %,d shipments, the others %,d, and both the same %,d",
        depot, options.backlogRowCount(), options.missedRowCount(), options.computeConflictCount());
    cluster.cutLink(depot, LinkConditions.Direction.BOTH);
    Sample cut = takeSample();
    Totals backlogTotals = new Backlog(cluster, network, options).writeEdits();
    Markers markers = Markers.write(2, cluster.getOffices());
    waitUntilApplied(
        markers, readers.stream().filter(reader -> !reader.officeName().equals(depot)).toList());

    printLine("Healing the link of %s", depot);
    Sample heal = takeSample();
    cluster.endLinkCut(depot);
    waitUntilApplied(markers, readers);
    Sample caughtUp = takeSample();
    printLine("Every office has caught up after %.1f s", computeSeconds(heal, caughtUp));
    ScenarioResult.Phase during = summarizePhase(heal, caughtUp);

    probe.stopWriting();
    Totals saved = new Totals(options.rowCount(), 0, 0, 0).add(backlogTotals).add(traffic.stop());
    Sample stop = takeSample();
    printLine("Stopped after %,d live edits; checking all copies", stop.editCount());
    waitUntilApplied(Markers.write(3, cluster.getOffices()), readers);
    return new ScenarioResult(
        options,
        computeSeconds(heal, caughtUp),
        computeSeconds(stop, takeSample()),
        network.getProbeSourceName() + " to " + network.getProbeTargetName(),
        before,
        during,
        computeWireCost(cut, heal, caughtUp),
        getPeakRssBytes(true),
        getPeakRssBytes(false),
        saved,
        ResultChecker.findProblems(cluster, saved, options.computeConflictCount()));
  }

  private void prepareOffices(TaskGroup tasks)
      throws IOException, SQLException, InterruptedException {
    for (LocalOffice office : cluster.getOffices()) {
      readers.add(new Markers.Reader(office.getName(), tasks.register(office.connect())));
    }
    cluster.slowAllLinks(options.delayMs(), options.bandwidthMbitS());
    waitUntilApplied(Markers.write(1, cluster.getOffices()), readers);
  }

  /** Returns the measurements of the undisturbed network, taken after a warm-up. */
  private ScenarioResult.Phase startLiveTraffic(TaskGroup tasks)
      throws IOException, InterruptedException {
    probe.start(
        cluster.getOffice(network.getProbeSourceName()),
        cluster.getOffice(network.getProbeTargetName()),
        tasks);
    traffic.start(tasks);
    printLine("Warming up with %,d live edits/s", options.editsPerSecond());
    printLiveProgress(options.liveDuration().toNanos() / 2);
    printLine("Measuring live traffic");
    Sample start = takeSample();
    printLiveProgress(options.liveDuration().toNanos());
    return summarizePhase(start, takeSample());
  }

  private void printLiveProgress(long durationNanos) throws IOException, InterruptedException {
    long stepCount = Math.max(1, durationNanos / PROGRESS_INTERVAL_NANOS);
    for (long step = 0; step < stepCount; step++) {
      Sample start = takeSample();
      TimeUnit.NANOSECONDS.sleep(durationNanos / stepCount);
      printLine("  %s", summarizeArrived(start, takeSample()).formatText());
    }
  }

  private void waitUntilApplied(Markers markers, List<Markers.Reader> offices)
      throws IOException, SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    long printedCount = 0;
    List<Markers.Reader> pending = markers.findLackingOffices(offices, offices.size());
    while (!pending.isEmpty()) {
      long elapsedNanos = System.nanoTime() - startNanos;
      if (elapsedNanos > options.timeout().toNanos()) {
        throw new IOException(
            "after %d s these offices still lack saved edits: %s"
                .formatted(
                    options.timeout().toSeconds(),
                    pending.stream().map(Markers.Reader::officeName).toList()));
      }
      if (elapsedNanos / PROGRESS_INTERVAL_NANOS > printedCount) {
        printedCount++;
        printLine(
            "  %d of %d offices are up to date", offices.size() - pending.size(), offices.size());
      }
      Thread.sleep(POLL_INTERVAL_MS);
      pending = markers.findLackingOffices(pending, offices.size());
    }
  }

  /** Waits for the interval's last probes first, since they may be the slowest. */
  private ScenarioResult.Phase summarizePhase(Sample start, Sample end) throws IOException {
    Polling.waitUntil("the probes", options.timeout(), () -> probe.hasArrived(end.nanos()));
    return summarizeArrived(start, end);
  }

  private ScenarioResult.Phase summarizeArrived(Sample start, Sample end) {
    return new ScenarioResult.Phase(
        (end.editCount() - start.editCount()) / computeSeconds(start, end),
        probe.summarizeInterval(start.nanos(), end.nanos()));
  }

  private ScenarioResult.WireCost computeWireCost(Sample cut, Sample heal, Sample end) {
    long depotEditCount = end.depotEditCount() - cut.depotEditCount();
    long otherEditCount = end.editCount() - cut.editCount() - depotEditCount;
    long upByteCount = end.depotTraffic().upByteCount() - heal.depotTraffic().upByteCount();
    long downByteCount = end.depotTraffic().downByteCount() - heal.depotTraffic().downByteCount();
    return new ScenarioResult.WireCost(
        (double) upByteCount / Math.max(1, options.backlogRowCount() + depotEditCount),
        (double) downByteCount / Math.max(1, options.missedRowCount() + otherEditCount));
  }

  private long getPeakRssBytes(boolean ofDepots) throws IOException {
    long peakBytes = 0;
    for (LocalOffice office : cluster.getOffices()) {
      if (network.getDepotNames().contains(office.getName()) == ofDepots) {
        peakBytes = Math.max(peakBytes, office.getAgent().getPeakRssBytes());
      }
    }
    return peakBytes;
  }

  private Sample takeSample() throws IOException {
    return new Sample(
        System.nanoTime(),
        traffic.getEditCount(),
        traffic.getEditCount(depot),
        Objects.requireNonNull(cluster.getLinkTraffic().get(depot)));
  }

  private static double computeSeconds(Sample start, Sample end) {
    return (end.nanos() - start.nanos()) / 1e9;
  }

  @FormatMethod
  private void printLine(String format, Object... arguments) {
    log.println(String.format(Locale.ROOT, format, arguments));
  }
}
