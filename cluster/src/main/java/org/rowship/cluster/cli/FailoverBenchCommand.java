package org.rowship.cluster.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rowship.app.cli.JsonOption;
import org.rowship.cluster.bench.Deployment;
import org.rowship.cluster.bench.FailoverBenchmark;
import org.rowship.cluster.bench.FailoverResult;
import org.rowship.cluster.bench.FreightNetwork;
import org.rowship.cluster.bench.HostDeployment;
import org.rowship.cluster.bench.LocalDeployment;
import org.rowship.cluster.bench.LocalFault;
import org.rowship.cluster.bench.ResultChecker;
import org.rowship.cluster.bench.ScenarioOptions;
import org.rowship.cluster.bench.Workload;
import org.rowship.platform.config.UnreleasedFeature;
import org.rowship.platform.task.TaskGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rowship bench failover}. */
@Command(
    name = "failover",
    description = {
      "Measures how long edits and token handoffs between healthy offices stall while a hub or the head office fails and returns.",
      "Fails if copies differ, a saved edit is missing or there is a new conflict."
    },
    footer = "  rowship bench failover --offices 13 --failing head --fault pause --delay-ms 10")
final class FailoverBenchCommand implements Callable<Integer> {
  @Mixin private TemporaryCluster temporary;
  @Mixin private JsonOption json;

  @Option(
      names = "--failing",
      paramLabel = "OFFICE",
      defaultValue = "hub-1",
      description = "The head office or a hub. Default: ${DEFAULT-VALUE}.")
  private String failingName;

  @Option(
      names = "--fault",
      paramLabel = "KIND",
      description = "One of ${COMPLETION-CANDIDATES}. Default: kill.")
  private @Nullable LocalFault fault;

  @Option(
      names = "--fault-duration",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "The time until the repair or the promotion. Default: ${DEFAULT-VALUE}.")
  private Duration faultDuration;

  @Option(
      names = "--offices",
      paramLabel = "N",
      defaultValue = "7",
      description = "The size of a local cluster. Default: ${DEFAULT-VALUE}.")
  private int officeCount;

  @Option(
      names = "--rows",
      paramLabel = "N",
      defaultValue = "100000",
      description = "Seeded shipments. Default: ${DEFAULT-VALUE}.")
  private int rowCount;

  @Option(
      names = "--rate",
      paramLabel = "N",
      defaultValue = "3000",
      description = "Live edits/s of all depots. Default: ${DEFAULT-VALUE}.")
  private int editsPerSecond;

  @Option(
      names = "--live-duration",
      paramLabel = "DURATION",
      defaultValue = "20s",
      description =
          "The time before the fault, of which the second half is measured. Default: ${DEFAULT-VALUE}.")
  private Duration liveDuration;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30m",
      description = "Limit on each wait. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Option(
      names = "--scoped",
      hidden = true,
      description = "Use the partial depots of 'bench --workload scoped'.")
  private boolean isScoped;

  @Mixin private HostOptions hostOptions;

  @Override
  public Integer call() throws Exception {
    if (isScoped) {
      UnreleasedFeature.SUBSETS.checkOption("--scoped");
    }
    List<String> hosts = hostOptions.getHosts();
    ScenarioOptions options =
        new ScenarioOptions(
            isScoped ? Workload.SCOPED : Workload.HEAVY,
            hosts.isEmpty() ? officeCount : hosts.size(),
            rowCount,
            editsPerSecond,
            0,
            0,
            0,
            1,
            temporary.getDelayMs(),
            0,
            liveDuration,
            timeout);
    FreightNetwork network = new FreightNetwork(options);
    FailoverBenchmark.checkFailingOffice(network, failingName);
    if (hosts.isEmpty()) {
      LocalFault localFault = Objects.requireNonNullElse(fault, LocalFault.KILL);
      checkArgument(
          localFault != LocalFault.PROMOTION || failingName.equals("head"),
          "--fault promotion needs --failing head");
      temporary.run(
          options,
          json.getProgressStream(),
          cluster ->
              runBenchmark(
                  new LocalDeployment(cluster),
                  options,
                  () -> localFault.injectAndRepair(cluster, failingName, faultDuration)));
    } else {
      checkArgument(
          fault == null,
          "--fault is only for a local cluster; with --hosts, inject and repair the fault yourself");
      List<String> proxiedNames = network.getProxiedNames();
      if (hostOptions.writeInputFiles(
          network.getOffices(), proxiedNames, directory -> network.writeFiles(directory, hosts))) {
        return 0;
      }
      try (HostDeployment deployment =
          hostOptions.openDeployment(network.getOffices(), proxiedNames, false)) {
        runBenchmark(deployment, options, () -> {});
      }
    }
    return 0;
  }

  private void runBenchmark(Deployment deployment, ScenarioOptions options, TaskGroup.Task injector)
      throws Exception {
    PrintStream log = json.getProgressStream();
    deployment.slowLinks(options.delayMs(), 0);
    FailoverResult result =
        new FailoverBenchmark(deployment, options, failingName, log).run(injector);
    json.print(result, result::formatText);
    ResultChecker.checkNoProblems(result.problems());
  }
}
