package org.rowship.cluster.bench;

import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.rowship.cluster.AntiEntropyFindings;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.LocalOffice;
import org.rowship.cluster.TableDigests;
import org.rowship.core.subset.Subscription;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;

/** The shipments of a {@link SubsetNetwork} as its clients saved them, and who must hold each. */
final class ShipmentModel {
  record Shipment(int fromSite, int toSite, int revision) {
    boolean hasSite(int site) {
      return fromSite == site || toSite == site;
    }

    Shipment incrementRevision() {
      return new Shipment(fromSite, toSite, revision + 1);
    }
  }

  /** A client changes an entry once its statement has committed. */
  final Map<Long, Shipment> shipmentsById;

  /** Starts with the seed, which must not have been edited yet. */
  ShipmentModel(LocalCluster cluster) throws SQLException {
    shipmentsById = readShipments(cluster.getHead());
  }

  /** Returns the share of the shipments that the depot of {@code site} holds. */
  double computeShare(int site) {
    return (double) shipmentsById.values().stream().filter(row -> row.hasSite(site)).count()
        / shipmentsById.size();
  }

  /** Throws if an office lacks a row, has a surplus or a wrong one, or has logged a conflict. */
  void checkOffices(LocalCluster cluster) throws IOException, SQLException {
    List<String> problems = new ArrayList<>(AntiEntropyFindings.listFindings(cluster));
    List<String> tableNames = SubsetNetwork.TABLES.stream().map(TableConfig::name).toList();
    Map<String, String> headDigests = TableDigests.computeDigests(cluster.getHead(), tableNames);
    for (LocalOffice office : cluster.getOffices()) {
      String name = office.getName();
      Subscription subscription = cluster.getNetwork().getOffice(name).subscription();
      Predicate<Shipment> isHeld =
          row ->
              !subscription.isPartial()
                  || row.hasSite(Integer.parseInt(subscription.getValues().get(0)));
      problems.addAll(
          compareShipments(
              name, Maps.filterValues(shipmentsById, isHeld::test), readShipments(office)));
      Map<String, String> expectedDigests =
          subscription.isPartial()
              ? TableDigests.computeHeldDigests(
                  cluster.getHead(), SubsetNetwork.TABLES, subscription)
              : headDigests;
      Maps.difference(expectedDigests, TableDigests.computeDigests(office, tableNames))
          .entriesDiffering()
          .keySet()
          .forEach(table -> problems.add(name + " differs from head in table " + table));
      try (Connection connection = office.connect()) {
        if (Sql.queryBoolean(connection, "SELECT EXISTS (TABLE rowship.conflict)")) {
          problems.add(name + " has a conflict, although each shipment has one writer");
        }
      }
    }
    if (!problems.isEmpty()) {
      throw new IllegalStateException("wrong result: " + String.join("; ", problems));
    }
  }

  static List<String> compareShipments(
      String officeName, Map<Long, Shipment> expected, Map<Long, Shipment> actual) {
    MapDifference<Long, Shipment> difference = Maps.difference(expected, actual);
    List<String> problems = new ArrayList<>();
    addProblem(problems, officeName, "missing", difference.entriesOnlyOnLeft().keySet());
    addProblem(problems, officeName, "surplus", difference.entriesOnlyOnRight().keySet());
    addProblem(problems, officeName, "wrong", difference.entriesDiffering().keySet());
    return problems;
  }

  private static void addProblem(
      List<String> problems, String officeName, String kind, Set<Long> ids) {
    if (!ids.isEmpty()) {
      problems.add(
          "%s has %d %s shipments, such as %d"
              .formatted(officeName, ids.size(), kind, Collections.min(ids)));
    }
  }

  private static Map<Long, Shipment> readShipments(LocalOffice office) throws SQLException {
    Map<Long, Shipment> shipments = new ConcurrentHashMap<>();
    try (Connection connection = office.connect()) {
      Sql.forEachRow(
          connection,
          "SELECT id, from_site, to_site, revision FROM shipment",
          row ->
              shipments.put(
                  row.getLong(1), new Shipment(row.getInt(2), row.getInt(3), row.getInt(4))));
    }
    return shipments;
  }
}
