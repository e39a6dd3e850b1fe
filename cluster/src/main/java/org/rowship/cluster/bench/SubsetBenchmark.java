package org.rowship.cluster.bench;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.LocalOffice;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.cluster.process.Parallel;
import org.rowship.cluster.proxy.LinkConditions;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;

/**
 * Compares the partial depots of a {@link SubsetNetwork} with its full one. They take their first
 * copies together, exchange live edits, and catch up together on a change of every shipment.
 */
public final class SubsetBenchmark {
  private static final String DISK_USAGE =
      """
      SELECT (SELECT count(*) FROM shipment),
        pg_total_relation_size('shipment') + pg_total_relation_size('scan'), pg_total_relation_size('customer'),
        (SELECT sum(pg_total_relation_size(oid)) FROM pg_class WHERE relnamespace = 'rowship'::regnamespace AND relkind = 'r')
      """;

  private final Deployment deployment;
  private final SubsetNetwork network;
  private final Duration timeout;
  private final PrintStream log;
  private final ShipmentModel model;
  private final List<String> depotNames;
  private final List<SubsetResult.Phase> phases = new ArrayList<>();
  private int markerRound;

  /** The depots of {@code deployment} have no rows, and their links are cut. */
  public SubsetBenchmark(
      Deployment deployment, SubsetNetwork network, Duration timeout, PrintStream log)
      throws SQLException {
    this.deployment = deployment;
    this.network = network;
    this.timeout = timeout;
    this.log = log;
    model = new ShipmentModel(deployment, network);
    depotNames = network.getDepotNames();
  }

  /** Cuts the depots' links, and replaces their disks by empty ones. */
  public static void rebuildDepots(LocalCluster cluster, SubsetNetwork network) throws IOException {
    for (String name : network.getDepotNames()) {
      cluster.cutLink(name, LinkConditions.Direction.BOTH);
    }
    Parallel.forEach(
        network.getDepotNames(),
        name -> {
          LocalOffice depot = cluster.getOffice(name);
          depot.stop();
          Commands.runCommand("rm", "-rf", depot.getDirectory().toString());
          cluster.start(name, ProcessKind.BOTH);
        });
  }

  /** The full depot's link has only the delay of {@code speed}, since it would take far longer. */
  public SubsetResult run(LinkConditions speed, int editsPerSecond, Duration liveDuration)
      throws Exception {
    for (String name : depotNames) {
      deployment.slowLink(
          name,
          speed.delayMs(),
          name.equals(SubsetNetwork.FULL_DEPOT) ? 0 : speed.bandwidthMbitS());
    }
    List<BenchOffice> head = List.of(deployment.getHead());
    waitForMarkers(head, List.of(SubsetNetwork.HUB));
    measurePhase("first copy", head, () -> setLinksCut(false));

    long editCount = editsPerSecond * liveDuration.toMillis() / 1000;
    measurePhase("live", deployment.getOffices(), () -> writeLiveEdits(editCount, liveDuration));
    double liveSeconds = phases.get(1).depots().get(0).seconds();

    log.println("Changing every shipment while the depots are cut off");
    setLinksCut(true);
    MassUpdate.updateShipments(deployment.getHead(), 1, network.shipmentCount(), Long.MAX_VALUE);
    model.incrementRevisions();
    waitForMarkers(head, List.of(SubsetNetwork.HUB));
    measurePhase("catch-up", head, () -> setLinksCut(false));

    List<SubsetResult.Depot> depots = new ArrayList<>();
    for (String name : depotNames) {
      depots.add(measureDisk(name));
    }
    return new SubsetResult(network, depots, editCount / liveSeconds, phases);
  }

  private void setLinksCut(boolean isCut) throws IOException {
    for (String name : depotNames) {
      deployment.setLinkCut(name, isCut);
    }
  }

  /** A depot writes the shipments from its site, and the head office writes the others. */
  private void writeLiveEdits(long editCount, Duration duration) throws IOException {
    Map<String, List<Long>> idsByOfficeName = new HashMap<>();
    model.shipmentsById.forEach(
        (id, shipment) -> {
          String name = SubsetNetwork.getDepotName(shipment.fromSite());
          idsByOfficeName
              .computeIfAbsent(
                  depotNames.contains(name) ? name : SubsetNetwork.HEAD, key -> new ArrayList<>())
              .add(id);
        });
    int idCount = model.shipmentsById.size();
    Parallel.forEach(
        idsByOfficeName.entrySet(),
        idsByOfficeName.size(),
        entry ->
            new SubsetWriter(network, deployment.getOffice(entry.getKey()), model, entry.getValue())
                .writeEdits(editCount * entry.getValue().size() / idCount, duration));
  }

  /**
   * Measures from the start of {@code action} until each office has what {@code writers} have
   * saved, and checks the rows.
   */
  private void measurePhase(String name, List<BenchOffice> writers, TaskGroup.Task action)
      throws Exception {
    log.println("Measuring: " + name);
    List<String> officeNames = Lists.transform(deployment.getOffices(), BenchOffice::name);
    Map<String, OfficeSample> startSamples = new ConcurrentHashMap<>();
    Parallel.forEach(
        officeNames, officeName -> startSamples.put(officeName, takeSample(officeName)));
    Map<String, Long> startByteCounts = countLinkBytes();
    long startReadCount = countHubReads();
    long startNanos = System.nanoTime();
    action.run();
    Map<String, OfficeSample> endSamples = waitForMarkers(writers, officeNames);
    endSamples.put(SubsetNetwork.HUB, takeSample(SubsetNetwork.HUB));

    Map<String, Long> endByteCounts = countLinkBytes();
    Function<String, ScenarioResult.Usage> getUsage =
        officeName ->
            requireNonNull(endSamples.get(officeName))
                .computeUsageSince(requireNonNull(startSamples.get(officeName)));
    List<SubsetResult.Cost> costs = new ArrayList<>();
    for (String depotName : depotNames) {
      ScenarioResult.Usage usage = getUsage.apply(depotName);
      costs.add(
          new SubsetResult.Cost(
              depotName,
              (requireNonNull(endSamples.get(depotName)).nanos() - startNanos) / 1e9,
              requireNonNull(endByteCounts.get(depotName))
                  - requireNonNull(startByteCounts.get(depotName)),
              usage.computeReplicationCoreCount() * usage.seconds(),
              usage.cpuSeconds().getOrDefault("backends", 0.0)));
    }
    SubsetResult.Phase phase =
        new SubsetResult.Phase(
            name, costs, getUsage.apply(SubsetNetwork.HUB), countHubReads() - startReadCount);
    phases.add(phase);
    log.println("  " + phase.describeHub());
    model.checkOffices();
  }

  /** Writes a marker at each of {@code writers}, and samples each office when it has them all. */
  private Map<String, OfficeSample> waitForMarkers(
      List<BenchOffice> writers, List<String> officeNames) throws Exception {
    List<OfficeMonitor> monitors = new ArrayList<>();
    try {
      for (String name : officeNames) {
        monitors.add(new OfficeMonitor(deployment.getOffice(name)));
      }
      return Markers.write(markerRound++, writers).waitUntilApplied(monitors, timeout, log);
    } finally {
      for (OfficeMonitor monitor : monitors) {
        monitor.close();
      }
    }
  }

  private OfficeSample takeSample(String officeName) throws SQLException {
    try (OfficeMonitor monitor = new OfficeMonitor(deployment.getOffice(officeName))) {
      return monitor.takeSample();
    }
  }

  private Map<String, Long> countLinkBytes() throws IOException {
    Map<String, Long> byteCounts = new HashMap<>();
    for (String name : depotNames) {
      byteCounts.put(name, deployment.getLinkTraffic(name).sumByteCounts());
    }
    return byteCounts;
  }

  /** A connection that stays open reports its reads up to 10 s late. */
  private long countHubReads() throws SQLException {
    try (Connection connection = deployment.getOffice(SubsetNetwork.HUB).connectAsAdmin()) {
      return Sql.queryLong(
          connection,
          "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_user_tables WHERE relid = 'shipment'::regclass");
    }
  }

  private SubsetResult.Depot measureDisk(String name) throws SQLException {
    try (Connection connection = deployment.getOffice(name).connectAsAdmin()) {
      return Sql.queryOne(
          connection,
          DISK_USAGE,
          row ->
              new SubsetResult.Depot(
                  name, row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4)));
    }
  }
}
