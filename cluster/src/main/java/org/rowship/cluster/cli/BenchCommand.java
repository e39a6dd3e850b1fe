package org.rowship.cluster.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.bench.FreightNetwork;
import org.rowship.cluster.bench.HostDeployment;
import org.rowship.cluster.bench.ScenarioOptions;
import org.rowship.platform.pki.CertificateAuthority;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rowship bench}. */
@Command(
    name = "bench",
    description = {
      "Times a depot's catch-up and the delay of live edits, on a local cluster or on separate hosts.",
      "Fails if copies differ, a saved edit is missing or the number of conflicts is wrong."
    },
    subcommands = {
      NativeBenchCommand.class,
      MergeBenchCommand.class,
      WriteBenchCommand.class,
      SubsetBenchCommand.class
    },
    footer = "  rowship bench --offices 7 --rows 1000000 --delay-ms 10 --mbit-s 100 --json")
public final class BenchCommand extends ScenarioCommand {
  @Option(
      names = "--hosts",
      paramLabel = "HOST",
      split = ",",
      description =
          "Use the offices that benchmarks/office.sh runs on these hosts: the head office, the hubs, the depots.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--proxy-listen",
      paramLabel = "HOST:PORT",
      description =
          "With --hosts: this machine's address, through which the returning depot dials its parent.")
  private @Nullable HostAndPort proxyListen;

  @Option(
      names = "--write-files",
      paramLabel = "DIR",
      description = "With --hosts: only write the input directory of benchmarks/office.sh.")
  private @Nullable Path inputDirectory;

  @Override
  public Integer call() throws Exception {
    if (hosts.isEmpty() && proxyListen == null && inputDirectory == null) {
      return super.call();
    }
    if (hosts.isEmpty() || proxyListen == null || !proxyListen.hasPort()) {
      throw new IllegalArgumentException(
          "separate hosts need both --hosts and --proxy-listen HOST:PORT");
    }
    ScenarioOptions options = createOptions(hosts.size());
    checkArgument(
        options.officeCount() == hosts.size(),
        "--offices is %s, but --hosts names %s",
        options.officeCount(),
        hosts.size());
    FreightNetwork network = new FreightNetwork(options);
    if (inputDirectory != null) {
      checkArgument(
          LocalCluster.isMissingOrEmpty(inputDirectory),
          "--write-files must be empty, but %s is not",
          inputDirectory);
      network.writeFiles(Files.createDirectories(inputDirectory), hosts);
      CertificateAuthority.create(inputDirectory.resolve("ca"));
      Files.write(
          inputDirectory.resolve("offices.txt"),
          network.getOffices().stream()
              .map(
                  office ->
                      office.name()
                          + (office.name().equals(network.getReturningName())
                              ? " " + proxyListen
                              : ""))
              .toList());
      return 0;
    }
    try (HostDeployment deployment = new HostDeployment(network, hosts, proxyListen)) {
      runScenarios(deployment, options, () -> {});
    }
    return 0;
  }
}
