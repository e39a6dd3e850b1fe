package org.rowship.cluster.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.TableConfig;

/** The offices and the seeded rows of a {@link Scenario}. */
public final class FreightNetwork {
  static final int RATE_COUNT = 1600;

  private final ScenarioOptions options;
  private final List<Office> hubs = new ArrayList<>();
  private final List<Office> depots = new ArrayList<>();
  private final Office head = new Office(1, "head", Office.NONE, null, false);

  /** Builds 1 + 6 + 33 offices out of 40, and 1 + 2 + 4 out of 7. */
  public FreightNetwork(ScenarioOptions options) {
    this.options = options;
    int officeCount = options.officeCount();
    int hubCount = officeCount < 5 ? 0 : Math.max(2, officeCount * 6 / 40);
    for (int index = 0; index < hubCount; index++) {
      hubs.add(new Office(2 + index, "hub-" + (index + 1), head.id(), null, false));
    }
    for (int index = 0; index < officeCount - 1 - hubCount; index++) {
      Office parent = hubs.isEmpty() ? head : hubs.get(index % hubCount);
      depots.add(
          new Office(2 + hubCount + index, "depot-" + (index + 1), parent.id(), null, false));
    }
  }

  /** Returns the offices in the order of their IDs, which start at 1. */
  public List<Office> getOffices() {
    return Stream.of(List.of(head), hubs, depots).flatMap(List::stream).toList();
  }

  /** Takes the host of each office, or none for a local cluster. */
  public NetworkFiles writeFiles(Path directory, List<String> hosts) throws IOException {
    List<Office> offices = new ArrayList<>();
    for (Office office : getOffices()) {
      String address =
          hosts.isEmpty() ? null : hosts.get(offices.size()) + ":" + HostDeployment.AGENT_PORT;
      offices.add(new Office(office.id(), office.name(), office.parentId(), address, false));
    }
    Set<String> protectedNames =
        options.workload() == Workload.PROTECTED ? Set.of("rate", "shipment") : Set.of("rate");
    List<TableConfig> tables =
        options.workload().getTableNames().stream()
            .map(name -> new TableConfig(name, protectedNames.contains(name), null))
            .toList();
    return NetworkFiles.write(
        directory, new NetworkConfig(new Topology(offices), tables), renderSchema(), renderSeed());
  }

  String renderSchema() {
    return renderScript("freight_schema.sql");
  }

  String renderSeed() {
    return renderScript("freight_seed.sql");
  }

  private String renderScript(String name) {
    return options
        .workload()
        .renderScript(
            name,
            Map.of(
                "shipment_count",
                options.rowCount(),
                "customer_count",
                getCustomerCount(),
                "rate_count",
                RATE_COUNT));
  }

  public String describeOffices() {
    return "%d offices (1 head office, %d hubs, %d depots)"
        .formatted(options.officeCount(), hubs.size(), depots.size());
  }

  int getCustomerCount() {
    return Math.max(ScenarioOptions.MIN_LIVE_ROW_COUNT, options.rowCount() / 20);
  }

  List<String> getDepotNames() {
    return depots.stream().map(Office::name).toList();
  }

  /** Returns the depot that is cut off. */
  public String getReturningName() {
    return depots.get(0).name();
  }

  /** Returns the offices that write what the returning depot misses. */
  List<String> getConnectedWriterNames() {
    return depots.size() > 1 ? getDepotNames().subList(1, depots.size()) : List.of(head.name());
  }

  String getProbeSourceName() {
    return getConnectedWriterNames().get(0);
  }

  /** Prefers a depot under another hub than the source, so that probes cross four links. */
  String getProbeTargetName() {
    if (depots.size() == 1) {
      return getReturningName();
    }
    return depots.size() == 2 ? head.name() : depots.get(2).name();
  }
}
