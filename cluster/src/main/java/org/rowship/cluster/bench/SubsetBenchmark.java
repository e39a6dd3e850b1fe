package org.rowship.cluster.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.LocalOffice;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.cluster.process.Parallel;
import org.rowship.cluster.process.Polling;
import org.rowship.cluster.proxy.LinkTraffic;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;

/**
 * Compares the partial depots of a {@link SubsetNetwork} with its full one. They take their first
 * copies together, exchange live edits, and catch up together on a change of every shipment.
 */
public final class SubsetBenchmark {
  private static final String UPDATE_ALL =
      """
      DO $$
      DECLARE
        ids bigint[];
      BEGIN
        SET synchronous_commit = off;
        FOR ids IN SELECT array_agg(id) FROM (SELECT id, row_number() OVER (ORDER BY id) / 10 AS batch FROM shipment) s GROUP BY batch LOOP
          UPDATE shipment SET status = 'invoiced', price = random() * 3000, revision = revision + 1 WHERE id = ANY (ids);
          COMMIT;
        END LOOP;
      END $$
      """;

  private static final String DISK_BYTES =
      """
      SELECT pg_total_relation_size('shipment') + pg_total_relation_size('scan'), pg_total_relation_size('customer'),
        (SELECT sum(pg_total_relation_size(oid)) FROM pg_class WHERE relnamespace = 'rowship'::regnamespace AND relkind = 'r')
      """;

  private final LocalCluster cluster;
  private final LocalDeployment deployment;
  private final SubsetNetwork network;
  private final Duration timeout;
  private final PrintStream log;
  private final ShipmentModel model;
  private final List<String> depotNames = new ArrayList<>(List.of(SubsetNetwork.FULL_DEPOT));
  private final List<SubsetResult.Phase> phases = new ArrayList<>();

  public SubsetBenchmark(
      LocalCluster cluster, SubsetNetwork network, Duration timeout, PrintStream log)
      throws SQLException {
    this.cluster = cluster;
    this.network = network;
    this.timeout = timeout;
    this.log = log;
    deployment = new LocalDeployment(cluster);
    model = new ShipmentModel(cluster);
    network.getDepotSites().forEach(site -> depotNames.add(SubsetNetwork.getDepotName(site)));
  }

  public SubsetResult run(int editsPerSecond, Duration liveDuration) throws Exception {
    log.println("Rebuilding the depots");
    setLinksCut(true);
    Parallel.forEach(depotNames, this::rebuildDepot);
    measurePhase("first copy", () -> setLinksCut(false));

    log.println("Writing live edits");
    long editCount = editsPerSecond * liveDuration.toMillis() / 1000;
    measurePhase("live", () -> writeLiveEdits(editCount, liveDuration));
    double liveSeconds = phases.get(1).depots().get(0).seconds();

    log.println("Changing every shipment while the depots are cut off");
    setLinksCut(true);
    deployment.getHead().executeAsAdmin(UPDATE_ALL);
    model.shipmentsById.replaceAll((id, shipment) -> shipment.incrementRevision());
    waitForMarker(List.of(SubsetNetwork.HUB), -1);
    measurePhase("catch-up", () -> setLinksCut(false));

    List<SubsetResult.Depot> depots = new ArrayList<>();
    depots.add(measureDisk(SubsetNetwork.FULL_DEPOT, 1));
    for (int site : network.getDepotSites()) {
      depots.add(measureDisk(SubsetNetwork.getDepotName(site), model.computeShare(site)));
    }
    return new SubsetResult(network, depots, editCount / liveSeconds, phases);
  }

  private void rebuildDepot(String name) throws IOException {
    LocalOffice depot = cluster.getOffice(name);
    depot.stop();
    Commands.runCommand("rm", "-rf", depot.getDirectory().toString());
    cluster.start(name, ProcessKind.BOTH);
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
    Parallel.forEach(
        idsByOfficeName.entrySet(),
        idsByOfficeName.size(),
        entry ->
            new SubsetWriter(network, deployment.getOffice(entry.getKey()), model, entry.getValue())
                .writeEdits(editCount, duration));
  }

  /** Measures from the start of {@code action} until all have converged, and checks the rows. */
  private void measurePhase(String name, TaskGroup.Task action) throws Exception {
    List<String> officeNames = new ArrayList<>(depotNames);
    officeNames.add(SubsetNetwork.HUB);
    Map<String, OfficeSample> startSamples = takeSamples(officeNames);
    Map<String, LinkTraffic> startTraffic = cluster.getLinkTraffic();
    long startReadCount = countHubReads();
    long startNanos = System.nanoTime();
    action.run();
    Map<String, Long> arrivalNanos = waitForMarker(depotNames, phases.size());
    cluster.waitUntilConverged(timeout);

    Map<String, LinkTraffic> endTraffic = cluster.getLinkTraffic();
    Map<String, ScenarioResult.Usage> usages = new HashMap<>();
    takeSamples(officeNames)
        .forEach(
            (officeName, sample) ->
                usages.put(
                    officeName,
                    sample.computeUsageSince(requireNonNull(startSamples.get(officeName)))));
    List<SubsetResult.Cost> costs = new ArrayList<>();
    for (String depotName : depotNames) {
      ScenarioResult.Usage usage = requireNonNull(usages.get(depotName));
      costs.add(
          new SubsetResult.Cost(
              depotName,
              (requireNonNull(arrivalNanos.get(depotName)) - startNanos) / 1e9,
              requireNonNull(endTraffic.get(depotName)).sumByteCounts()
                  - requireNonNull(startTraffic.get(depotName)).sumByteCounts(),
              usage.computeReplicationCoreCount() * usage.seconds()));
    }
    phases.add(
        new SubsetResult.Phase(
            name,
            costs,
            requireNonNull(usages.get(SubsetNetwork.HUB)).cpuSeconds(),
            countHubReads() - startReadCount));
    model.checkOffices(cluster);
  }

  /** Writes a marker at the head office, and returns when it arrived at each office. */
  private Map<String, Long> waitForMarker(List<String> officeNames, int round)
      throws IOException, SQLException {
    deployment.getHead().executeAsAdmin("INSERT INTO marker VALUES (%d, 1)".formatted(round));
    Map<String, Long> arrivalNanos = new ConcurrentHashMap<>();
    Parallel.forEach(
        officeNames,
        officeNames.size(),
        name -> {
          try (OfficeMonitor monitor = new OfficeMonitor(deployment.getOffice(name))) {
            Polling.waitUntil("the marker at " + name, timeout, () -> hasMarker(monitor, round));
            arrivalNanos.put(name, System.nanoTime());
          }
        });
    return arrivalNanos;
  }

  private static boolean hasMarker(OfficeMonitor monitor, int round) throws IOException {
    try {
      return monitor.countMarkers(round) > 0;
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private Map<String, OfficeSample> takeSamples(List<String> officeNames) throws SQLException {
    Map<String, OfficeSample> samples = new LinkedHashMap<>();
    for (String name : officeNames) {
      try (OfficeMonitor monitor = new OfficeMonitor(deployment.getOffice(name))) {
        samples.put(name, monitor.takeSample());
      }
    }
    return samples;
  }

  /** A connection that stays open reports its reads up to 10 s late. */
  private long countHubReads() throws SQLException {
    try (Connection connection = cluster.getOffice(SubsetNetwork.HUB).connectAsAdmin()) {
      return Sql.queryLong(
          connection,
          "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_user_tables WHERE relid = 'shipment'::regclass");
    }
  }

  private SubsetResult.Depot measureDisk(String name, double rowShare) throws SQLException {
    try (Connection connection = cluster.getOffice(name).connectAsAdmin()) {
      return Sql.queryOne(
          connection,
          DISK_BYTES,
          row ->
              new SubsetResult.Depot(
                  name, rowShare, row.getLong(1), row.getLong(2), row.getLong(3)));
    }
  }
}
