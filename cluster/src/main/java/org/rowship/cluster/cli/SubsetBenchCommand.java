package org.rowship.cluster.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.rowship.app.cli.JsonOption;
import org.rowship.cluster.bench.SubsetBenchmark;
import org.rowship.cluster.bench.SubsetNetwork;
import org.rowship.cluster.bench.SubsetResult;
import org.rowship.cluster.proxy.LinkConditions;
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
      description = "Seeded shipments, each with one scan. Default: ${DEFAULT-VALUE}.")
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
      description = "Bandwidth of every link. Default: 0, for no limit.")
  private double bandwidthMbitS;

  @Override
  public Integer call() throws Exception {
    UnreleasedFeature.SUBSETS.checkOption("subsets");
    checkArgument(editsPerSecond >= 0, "--rate must not be negative, but is %s", editsPerSecond);
    LinkConditions speed = LinkConditions.HEALTHY.withSpeed(temporary.getDelayMs(), bandwidthMbitS);
    SubsetNetwork network = new SubsetNetwork(depotCount, siteCount, shipmentCount);
    PrintStream log = json.getProgressStream();
    temporary.run(
        network.describeNetwork(),
        network::writeFiles,
        log,
        cluster -> {
          cluster.slowAllLinks(speed.delayMs(), speed.bandwidthMbitS());
          SubsetResult result =
              new SubsetBenchmark(cluster, network, TIMEOUT, log).run(editsPerSecond, liveDuration);
          json.print(result, result::formatText);
        });
    return 0;
  }
}
