package org.rowship.cluster.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.rowship.app.cli.JsonOption;
import org.rowship.cluster.bench.Deployment;
import org.rowship.cluster.bench.HostDeployment;
import org.rowship.cluster.bench.LocalDeployment;
import org.rowship.cluster.bench.SubsetBenchmark;
import org.rowship.cluster.bench.SubsetNetwork;
import org.rowship.cluster.bench.SubsetResult;
import org.rowship.cluster.proxy.LinkConditions;
import org.rowship.core.topology.Office;
import org.rowship.platform.config.UnreleasedFeature;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rowship bench subsets}. */
@Command(
    name = "subsets",
    hidden = true,
    description = {
      "Compares the disk, link bytes and CPU time of partial depots with those of a full one.",
      "Fails if an office lacks a row that it should hold, or has any other."
    },
    footer = "  rowship bench subsets --depots 8 --rows 1000000 --mbit-s 10")
final class SubsetBenchCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  @Mixin private TemporaryCluster temporary;
  @Mixin private JsonOption json;
  @Mixin private HostOptions hostOptions;

  @Option(
      names = "--depots",
      paramLabel = "N",
      defaultValue = "3",
      description = "Partial depots, each with one site. Default: ${DEFAULT-VALUE}.")
  private int depotCount;

  @Option(
      names = "--sites",
      paramLabel = "N",
      defaultValue = "33",
      description =
          "A shipment has two sites, and a few are far busier. Default: ${DEFAULT-VALUE}.")
  private int siteCount;

  @Option(
      names = "--rows",
      paramLabel = "N",
      defaultValue = "100000",
      description = "Seeded shipments. Every tenth has a scan. Default: ${DEFAULT-VALUE}.")
  private int shipmentCount;

  @Option(
      names = "--rate",
      paramLabel = "N",
      defaultValue = "500",
      description = "Live edits/s of all offices. Default: ${DEFAULT-VALUE}.")
  private int editsPerSecond;

  @Option(
      names = "--live-duration",
      paramLabel = "DURATION",
      defaultValue = "20s",
      description = "Default: ${DEFAULT-VALUE}.")
  private Duration liveDuration;

  @Option(
      names = "--mbit-s",
      paramLabel = "N",
      description = "Bandwidth of each partial depot's link. Default: 0, for no limit.")
  private double bandwidthMbitS;

  @Override
  public Integer call() throws Exception {
    UnreleasedFeature.SUBSETS.checkOption("subsets");
    checkArgument(editsPerSecond >= 0, "--rate must not be negative, but is %s", editsPerSecond);
    // Refuses a bad speed before any office starts.
    LinkConditions speed = LinkConditions.HEALTHY.withSpeed(temporary.getDelayMs(), bandwidthMbitS);
    SubsetNetwork network = new SubsetNetwork(depotCount, siteCount, shipmentCount);
    List<String> hosts = hostOptions.getHosts();
    if (hosts.isEmpty()) {
      // The depots are comparable only if their links have the same encoding.
      temporary.forceThinLinks();
      temporary.run(
          network.describeNetwork(),
          network::writeFiles,
          json.getProgressStream(),
          cluster -> {
            SubsetBenchmark.rebuildDepots(cluster, network);
            runBenchmark(new LocalDeployment(cluster), network, speed);
          });
      return 0;
    }
    List<Office> offices = network.getOffices();
    checkArgument(
        hosts.size() == offices.size(),
        "--hosts names %s hosts, expected %s: the head office, the hub, the full depot and --depots",
        hosts.size(),
        offices.size());
    if (!hostOptions.writeInputFiles(
        offices, network.getDepotNames(), directory -> network.writeFiles(directory, hosts))) {
      try (HostDeployment deployment =
          hostOptions.openDeployment(offices, network.getDepotNames(), true)) {
        runBenchmark(deployment, network, speed);
      }
    }
    return 0;
  }

  private void runBenchmark(Deployment deployment, SubsetNetwork network, LinkConditions speed)
      throws Exception {
    SubsetResult result =
        new SubsetBenchmark(deployment, network, TIMEOUT, json.getProgressStream())
            .run(speed, editsPerSecond, liveDuration);
    json.print(result, result::formatText);
  }
}
