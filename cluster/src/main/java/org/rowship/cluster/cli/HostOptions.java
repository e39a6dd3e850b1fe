package org.rowship.cluster.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.bench.HostDeployment;
import org.rowship.core.topology.Office;
import org.rowship.platform.pki.CertificateAuthority;
import picocli.CommandLine.Option;

/** The options that run a benchmark with each office on its own host. */
final class HostOptions {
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
          "With --hosts: this machine's address, through which a measured depot dials its parent. Further ones use the next ports.")
  private @Nullable HostAndPort proxyListen;

  @Option(
      names = "--write-files",
      paramLabel = "DIR",
      description = "With --hosts: only write the input directory of benchmarks/office.sh.")
  private @Nullable Path inputDirectory;

  /** Returns nothing for a local cluster. */
  List<String> getHosts() {
    if (!hosts.isEmpty() || proxyListen != null || inputDirectory != null) {
      checkArgument(
          !hosts.isEmpty() && proxyListen != null && proxyListen.hasPort(),
          "separate hosts need both --hosts and --proxy-listen HOST:PORT");
    }
    return hosts;
  }

  /** Returns false, and writes nothing, without {@code --write-files}. */
  boolean writeInputFiles(
      List<Office> offices, List<String> proxiedNames, TemporaryCluster.NetworkWriter network)
      throws IOException {
    if (inputDirectory == null) {
      return false;
    }
    checkArgument(
        LocalCluster.isMissingOrEmpty(inputDirectory),
        "--write-files must be empty, but %s is not",
        inputDirectory);
    network.writeFiles(Files.createDirectories(inputDirectory));
    CertificateAuthority.create(inputDirectory.resolve("ca"));
    Map<String, HostAndPort> proxies = assignProxies(proxiedNames);
    Files.write(
        inputDirectory.resolve("offices.txt"),
        offices.stream()
            .map(Office::name)
            .map(name -> proxies.containsKey(name) ? name + " " + proxies.get(name) : name)
            .toList());
    return true;
  }

  HostDeployment openDeployment(List<Office> offices, List<String> proxiedNames, boolean isCut) {
    return new HostDeployment(offices, hosts, assignProxies(proxiedNames), isCut);
  }

  private Map<String, HostAndPort> assignProxies(List<String> officeNames) {
    HostAndPort first = requireNonNull(proxyListen);
    Map<String, HostAndPort> proxies = new HashMap<>();
    for (String name : officeNames) {
      proxies.put(name, HostAndPort.fromParts(first.getHost(), first.getPort() + proxies.size()));
    }
    return proxies;
  }
}
