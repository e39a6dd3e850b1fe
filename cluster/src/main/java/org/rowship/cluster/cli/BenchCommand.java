package org.rowship.cluster.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import org.rowship.cluster.bench.FreightNetwork;
import org.rowship.cluster.bench.HostDeployment;
import org.rowship.cluster.bench.ScenarioOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rowship bench}. */
@Command(
    name = "bench",
    description = {
      "Times a depot's catch-up and the delay of live edits, on a local cluster or on separate hosts.",
      "Fails if copies differ, a saved edit is missing or the number of conflicts is wrong."
    },
    subcommands = {
      FailoverBenchCommand.class,
      NativeBenchCommand.class,
      MergeBenchCommand.class,
      WriteBenchCommand.class,
      SubsetBenchCommand.class
    },
    footer = "  rowship bench --offices 7 --rows 1000000 --delay-ms 10 --mbit-s 100 --json")
public final class BenchCommand extends ScenarioCommand {
  @Mixin private HostOptions hostOptions;

  @Override
  public Integer call() throws Exception {
    List<String> hosts = hostOptions.getHosts();
    if (hosts.isEmpty()) {
      return super.call();
    }
    ScenarioOptions options = createOptions(hosts.size());
    checkArgument(
        options.officeCount() == hosts.size(),
        "--offices is %s, but --hosts names %s",
        options.officeCount(),
        hosts.size());
    FreightNetwork network = new FreightNetwork(options);
    List<String> proxiedNames = network.getProxiedNames();
    if (hostOptions.writeInputFiles(
        network.getOffices(), proxiedNames, directory -> network.writeFiles(directory, hosts))) {
      return 0;
    }
    try (HostDeployment deployment =
        hostOptions.openDeployment(network.getOffices(), proxiedNames, false)) {
      runScenarios(deployment, options, () -> {});
    }
    return 0;
  }
}
