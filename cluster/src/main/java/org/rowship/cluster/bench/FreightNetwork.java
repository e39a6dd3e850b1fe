package org.rowship.cluster.bench;

import com.google.common.math.LongMath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;

/** The offices and the seeded rows of a {@link Scenario}. */
public final class FreightNetwork {
  static final int RATE_COUNT = 1600;
  static final List<TableConfig> TABLES =
      List.of(
          new TableConfig("shipment", false, null),
          new TableConfig("customer", false, null),
          new TableConfig("rate", true, null),
          new TableConfig("probe", false, null),
          new TableConfig("marker", false, null));

  private final ScenarioOptions options;
  private final List<Office> hubs = new ArrayList<>();
  private final List<Office> depots = new ArrayList<>();
  private final Office head = new Office(1, "head", Office.NONE, null, false);
  private final long stride;

  /** The files that {@code cluster up} takes. */
  public record InputFiles(Path config, Path schema, Path seed) {}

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
    long candidate = (long) (options.rowCount() * 0.618);
    while (LongMath.gcd(candidate, options.rowCount()) != 1) {
      candidate++;
    }
    stride = candidate;
  }

  public InputFiles writeFiles(Path directory) throws IOException {
    List<Office> offices = new ArrayList<>(List.of(head));
    offices.addAll(hubs);
    offices.addAll(depots);
    Path config = directory.resolve("network.yaml");
    new NetworkConfig(new Topology(offices), TABLES).write(config);
    String variables =
        "\\set shipment_count %s\n\\set customer_count %s\n\\set rate_count %s\n"
            .formatted(options.rowCount(), getCustomerCount(), RATE_COUNT);
    return new InputFiles(
        config,
        Files.writeString(directory.resolve("schema.sql"), Sql.readScript("freight_schema.sql")),
        Files.writeString(
            directory.resolve("seed.sql"), variables + Sql.readScript("freight_seed.sql")));
  }

  public String describeOffices() {
    return "%d offices (1 head office, %d hubs, %d depots)"
        .formatted(options.officeCount(), hubs.size(), depots.size());
  }

  int getCustomerCount() {
    return Math.max(ScenarioOptions.MIN_LIVE_ROW_COUNT, options.rowCount() / 20);
  }

  /** Maps consecutive indexes to shipments that are scattered over the table, one to one. */
  long getShipmentId(long index) {
    return index * stride % options.rowCount() + 1;
  }

  List<String> getDepotNames() {
    return depots.stream().map(Office::name).toList();
  }

  /** Returns the depot that is cut off. */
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
