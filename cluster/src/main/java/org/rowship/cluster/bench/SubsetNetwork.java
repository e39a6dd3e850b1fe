package org.rowship.cluster.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.Office;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.ScopeConfig;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.SqlTemplate;

/**
 * A head office, a hub, and the hub's depots. One depot is full, for comparison. Each other one
 * subscribes to one site, and those sites are spread from the busiest to the least busy.
 */
public record SubsetNetwork(int depotCount, int siteCount, int shipmentCount) {
  static final String HEAD = "head";
  static final String HUB = "hub";
  static final String FULL_DEPOT = "depot-full";

  private static final ScopeConfig SCOPE = ScopeConfig.of(List.of("from_site", "to_site"));

  static final List<TableConfig> TABLES =
      List.of(
          new TableConfig("customer", false, null),
          new TableConfig("marker", false, null),
          new TableConfig("shipment", false, null, SCOPE),
          new TableConfig("scan", false, null, SCOPE));

  public SubsetNetwork {
    checkArgument(
        depotCount >= 1 && depotCount <= Math.min(siteCount, 1000),
        "--depots must be from 1 to --sites (%s), and at most 1000, but is %s",
        siteCount,
        depotCount);
    checkArgument(shipmentCount > 0, "--rows must be positive, but is %s", shipmentCount);
  }

  /** Returns the sites that have a partial depot. */
  List<Integer> getDepotSites() {
    return IntStream.range(0, depotCount)
        .mapToObj(index -> 1 + index * (siteCount - 1) / Math.max(1, depotCount - 1))
        .toList();
  }

  static String getDepotName(int site) {
    return "depot-" + site;
  }

  /** Has the distribution of {@code subset_seed.sql}. */
  int drawSite(RandomGenerator random) {
    return 1 + (int) (Math.pow(random.nextDouble(), 2) * siteCount);
  }

  public String describeNetwork() {
    return String.format(
        Locale.ROOT,
        "a head office, a hub, a full depot and %d partial depots with %,d shipments between %d sites",
        depotCount,
        shipmentCount,
        siteCount);
  }

  /** Returns the offices in the order of their IDs, which start at 1. */
  public List<Office> getOffices() {
    List<Office> offices =
        new ArrayList<>(
            List.of(
                new Office(1, HEAD, Office.NONE, null, false),
                new Office(2, HUB, 1, null, false),
                new Office(3, FULL_DEPOT, 2, null, false)));
    for (int site : getDepotSites()) {
      offices.add(
          new Office(offices.size() + 1, getDepotName(site), 2, null, false)
              .withSubscription(Subscription.of(List.of(String.valueOf(site)))));
    }
    return offices;
  }

  /** Returns the full depot, and then the partial ones. */
  public List<String> getDepotNames() {
    return getOffices().stream().skip(2).map(Office::name).toList();
  }

  public NetworkFiles writeFiles(Path directory) throws IOException {
    return writeFiles(directory, List.of());
  }

  /** Takes the host of each office, or none for a local cluster. */
  public NetworkFiles writeFiles(Path directory, List<String> hosts) throws IOException {
    Map<String, Integer> variables =
        Map.of(
            "shipment_count", shipmentCount,
            "site_count", siteCount,
            "customer_count", 1 + shipmentCount / 100);
    return NetworkFiles.write(
        directory,
        new NetworkConfig(HostDeployment.createTopology(getOffices(), hosts), TABLES),
        SqlTemplate.render("subset_schema.sql", variables),
        SqlTemplate.render("subset_seed.sql", variables));
  }
}
