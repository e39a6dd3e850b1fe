package org.rowship.cluster.proxy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.rowship.coordination.membership.MembershipFiles;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.FallbackRules;
import org.rowship.core.topology.Fallbacks;
import org.rowship.core.topology.MembershipRules;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.config.NetworkConfig;

/** Reads the current tree and fallbacks from the offices' directories, also of stopped offices. */
final class TopologyFiles {
  private final Path networkFile;
  private Topology configured;

  TopologyFiles(Path networkFile) throws IOException {
    this.networkFile = networkFile;
    configured = readNetworkFile(networkFile);
  }

  private static Topology readNetworkFile(Path networkFile) throws IOException {
    Topology file = NetworkConfig.read(networkFile).topology();
    return file.withFallbacks(file.fallbacks().addRows(FallbackRules.findDefaultChanges(file)));
  }

  Topology readTopology(ProxyConfig config) {
    if (config.links().size() > configured.offices().size()) {
      // "cluster add" has extended the file.
      try {
        configured = readNetworkFile(networkFile);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    List<FallbackRow> rows = new ArrayList<>();
    List<Topology> headTrees = new ArrayList<>();
    for (Office office : configured.offices()) {
      Optional<MembershipFiles> files =
          Optional.ofNullable(config.links().get(office.name()))
              .map(ProxyConfig.Entry::directory)
              .map(directory -> new MembershipFiles(Path.of(directory)));
      // An office without the file dials the fallbacks that the network file implies.
      rows.add(
          files
              .flatMap(MembershipFiles::readFallbackRow)
              .orElse(configured.fallbacks().getCurrentRow(office.id())));
      // The head office has each change first, and a hub or a standby can be promoted.
      if (configured.getDepth(office.id()) <= 1) {
        files
            .map(this::readTree)
            .filter(tree -> tree.getParentId(office.id()) == Office.NONE)
            .ifPresent(headTrees::add);
      }
    }
    return headTrees.stream()
        .max(
            Comparator.comparingInt(tree -> tree.offices().size() - tree.getActiveOffices().size()))
        .map(MembershipRules::repairTree)
        .orElse(configured)
        .withFallbacks(new Fallbacks(rows));
  }

  private Topology readTree(MembershipFiles files) {
    Map<Integer, Office> officesById = new LinkedHashMap<>();
    configured.offices().forEach(office -> officesById.put(office.id(), office));
    files.read().rows().forEach(row -> officesById.put(row.office().id(), row.office()));
    return new Topology(List.copyOf(officesById.values()));
  }
}
