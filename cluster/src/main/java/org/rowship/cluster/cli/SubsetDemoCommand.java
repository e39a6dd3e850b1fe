package org.rowship.cluster.cli;

import java.time.Duration;
import java.util.concurrent.Callable;
import org.rowship.cluster.bench.SubsetDemo;
import org.rowship.platform.config.UnreleasedFeature;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rowship demo subsets}. */
@Command(
    name = "subsets",
    hidden = true,
    description =
        "Runs a freight network whose depots hold only their own shipments, and reroutes one.",
    footer = "  rowship demo subsets --directory /tmp/freight --keep")
final class SubsetDemoCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  @Mixin private TemporaryCluster temporary;

  @Override
  public Integer call() throws Exception {
    UnreleasedFeature.SUBSETS.checkOption("subsets");
    temporary.run(
        SubsetDemo.NETWORK.describeNetwork(),
        SubsetDemo.NETWORK::writeFiles,
        System.out,
        cluster -> {
          cluster.slowAllLinks(temporary.getDelayMs(), 0);
          new SubsetDemo(cluster, TIMEOUT, System.out).run();
        });
    return 0;
  }
}
