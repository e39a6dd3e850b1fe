package org.rowship.cluster.bench;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.Office;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.ScopeConfig;
import org.rowship.platform.config.TableConfig;

/** The offices and the seeded rows of a {@link Scenario}. */
public final class FreightNetwork {
  static final int RATE_COUNT = 1600;
  static final List<String> SCOPE_COLUMNS = List.of("origin_depot", "destination_depot");
  static final Set<String> SCOPED_TABLES = Set.of("shipment", "probe");
  private static final int MAX_SHARED_CUSTOMER_COUNT = 100_000;

  private final ScenarioOptions options;
  private final List<Office> hubs = new ArrayList<>();
  private final List<Office> depots = new ArrayList<>();
  private final Office head = new Office(1, "head", Office.NONE, null, false);

  /** Builds 1 + 6 + 243 offices out of 250, 1 + 6 + 33 out of 40, and 1 + 2 + 4 out of 7. */
  public FreightNetwork(ScenarioOptions options) {
    this.options = options;
    int officeCount = options.officeCount();
    int hubCount = officeCount < 5 ? 0 : Ints.constrainToRange(officeCount * 6 / 40, 2, 6);
    for (int index = 0; index < hubCount; index++) {
      hubs.add(new Office(2 + index, "hub-" + (index + 1), head.id(), null, false));
    }
    for (int index = 0; index < officeCount - 1 - hubCount; index++) {
      Office parent = hubs.isEmpty() ? head : hubs.get(index % hubCount);
      Office depot =
          new Office(2 + hubCount + index, "depot-" + (index + 1), parent.id(), null, false);
      depots.add(
          isScoped()
              ? depot.withSubscription(Subscription.of(List.of(String.valueOf(depot.id()))))
              : depot);
    }
  }

  boolean isScoped() {
    return options.workload() == Workload.SCOPED;
  }

  ShipmentSites getSites() {
    return ShipmentSites.create(depots.get(0).id(), depots.size(), options.rowCount());
  }

  /** Returns the offices in the order of their IDs, which start at 1. */
  public List<Office> getOffices() {
    return Stream.of(List.of(head), hubs, depots).flatMap(List::stream).toList();
  }

  /** Takes the host of each office, or none for a local cluster. */
  public NetworkFiles writeFiles(Path directory, List<String> hosts) throws IOException {
    Set<String> protectedNames =
        options.workload() == Workload.PROTECTED ? Set.of("rate", "shipment") : Set.of("rate");
    List<TableConfig> tables =
        options.workload().getTableNames().stream()
            .map(
                name ->
                    isScoped() && SCOPED_TABLES.contains(name)
                        ? new TableConfig(name, false, null, ScopeConfig.of(SCOPE_COLUMNS))
                        : new TableConfig(name, protectedNames.contains(name), null))
            .toList();
    return NetworkFiles.write(
        directory,
        new NetworkConfig(HostDeployment.createTopology(getOffices(), hosts), tables),
        renderSchema(),
        renderSeed());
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
                RATE_COUNT,
                "origin",
                isScoped() ? getSites().getOriginSql() : "n % 40",
                "destination",
                isScoped() ? getSites().getDestinationSql() : "random() * 39",
                "probe_key",
                isScoped() ? renderScopedProbeKey() : "PRIMARY KEY (id)"));
  }

  /** Probes travel as shipments do, from the source's site to the target's. */
  private String renderScopedProbeKey() {
    return "origin_depot int DEFAULT %d, destination_depot int DEFAULT %d, PRIMARY KEY (id, origin_depot, destination_depot)"
        .formatted(depots.get(1).id(), depots.get(2).id());
  }

  public String describeOffices() {
    return "%d offices (1 head office, %d hubs, %d depots)"
        .formatted(options.officeCount(), hubs.size(), depots.size());
  }

  int getCustomerCount() {
    return Ints.constrainToRange(
        options.rowCount() / 20,
        ScenarioOptions.MIN_LIVE_ROW_COUNT,
        isScoped() ? MAX_SHARED_CUSTOMER_COUNT : Integer.MAX_VALUE);
  }

  /** Returns the highest destination of a live insert. */
  int getMaxSite() {
    return isScoped() ? options.officeCount() : 39;
  }

  List<String> getChildNames(String parentName) {
    List<Office> offices = getOffices();
    return offices.stream()
        .skip(1)
        .filter(office -> offices.get(office.parentId() - 1).name().equals(parentName))
        .map(Office::name)
        .toList();
  }

  /** Returns the depots that a run on these offices can cut off. */
  public List<String> getProxiedNames() {
    return isScoped() ? getChildNames(hubs.get(0).name()) : List.of(getReturningName());
  }

  /** Returns the depots that this run cuts off. */
  List<String> getCutNames() {
    return options.missedRowCount() > 0 ? getProxiedNames() : List.of(getReturningName());
  }

  List<String> getHubNames() {
    return hubs.stream().map(Office::name).toList();
  }

  List<String> getDepotNames() {
    return depots.stream().map(Office::name).toList();
  }

  /** Returns the depot that writes the backlog. */
  String getReturningName() {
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
