package org.rowship.cluster.bench;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.rowship.cluster.AntiEntropyFindings;
import org.rowship.cluster.TableDigests;
import org.rowship.cluster.process.Parallel;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.Office;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;

/**
 * The shipments of a {@link SubsetNetwork} that its clients edit, as they saved them, and who must
 * hold each. All other rows are compared with the head office's.
 */
final class ShipmentModel {
  /** The seeded shipments with higher IDs change only all together. */
  private static final int MAX_EDITED_ID = 200_000;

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

  private final Deployment deployment;
  private final SubsetNetwork network;
  private final String uneditedCondition;
  private int uneditedRevision;

  /** Starts with the seed, which must not have been edited yet. */
  ShipmentModel(Deployment deployment, SubsetNetwork network) throws SQLException {
    this.deployment = deployment;
    this.network = network;
    uneditedCondition =
        "id BETWEEN %d AND %d".formatted(MAX_EDITED_ID + 1, network.shipmentCount());
    shipmentsById = readShipments(deployment.getHead());
  }

  /** Records an update of every shipment. */
  void incrementRevisions() {
    shipmentsById.replaceAll((id, shipment) -> shipment.incrementRevision());
    uneditedRevision++;
  }

  /** Throws if an office lacks a row, has a surplus or a wrong one, or has logged a conflict. */
  void checkOffices() throws IOException, SQLException {
    Queue<String> problems = new ConcurrentLinkedQueue<>();
    Map<String, Map<String, String>> digestsByName = new ConcurrentHashMap<>();
    List<String> tableNames = SubsetNetwork.TABLES.stream().map(TableConfig::name).toList();
    Parallel.forEach(
        deployment.getOffices(),
        deployment.getOffices().size(),
        office ->
            digestsByName.put(
                office.name(), TableDigests.computeDigests(office.adminUrl(), tableNames)));
    Parallel.forEach(
        network.getOffices(), office -> problems.addAll(findProblems(office, digestsByName)));
    try (Connection connection = deployment.getHead().connect()) {
      long rowCount =
          Sql.queryLong(
              connection,
              "SELECT count(*) FROM shipment WHERE revision = ? AND " + uneditedCondition,
              uneditedRevision);
      if (rowCount != Math.max(0, network.shipmentCount() - MAX_EDITED_ID)) {
        problems.add(
            "head has the revision %d in only %d unedited shipments"
                .formatted(uneditedRevision, rowCount));
      }
    }
    if (!problems.isEmpty()) {
      throw new IllegalStateException("wrong result: " + String.join("; ", problems));
    }
  }

  private List<String> findProblems(Office member, Map<String, Map<String, String>> digestsByName)
      throws SQLException {
    String name = member.name();
    BenchOffice office = deployment.getOffice(name);
    Subscription subscription = member.subscription();
    Predicate<Shipment> isHeld =
        row ->
            !subscription.isPartial()
                || row.hasSite(Integer.parseInt(subscription.getValues().get(0)));
    List<String> problems =
        new ArrayList<>(AntiEntropyFindings.listFindings(name, office.adminUrl()));
    problems.addAll(
        compareShipments(
            name, Maps.filterValues(shipmentsById, isHeld::test), readShipments(office)));
    Map<String, String> expectedDigests =
        subscription.isPartial()
            ? TableDigests.computeHeldDigests(
                deployment.getHead().adminUrl(), SubsetNetwork.TABLES, subscription)
            : requireNonNull(digestsByName.get(SubsetNetwork.HEAD));
    Maps.difference(expectedDigests, requireNonNull(digestsByName.get(name)))
        .entriesDiffering()
        .keySet()
        .forEach(table -> problems.add(name + " differs from head in table " + table));
    try (Connection connection = office.connect()) {
      if (Sql.queryBoolean(connection, "SELECT EXISTS (TABLE rowship.conflict)")) {
        problems.add(name + " has a conflict, although each shipment has one writer");
      }
    }
    return problems;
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

  private Map<Long, Shipment> readShipments(BenchOffice office) throws SQLException {
    Map<Long, Shipment> shipments = new ConcurrentHashMap<>();
    try (Connection connection = office.connect()) {
      Sql.forEachRow(
          connection,
          "SELECT id, from_site, to_site, revision FROM shipment WHERE NOT " + uneditedCondition,
          row ->
              shipments.put(
                  row.getLong(1), new Shipment(row.getInt(2), row.getInt(3), row.getInt(4))));
    }
    return shipments;
  }
}
