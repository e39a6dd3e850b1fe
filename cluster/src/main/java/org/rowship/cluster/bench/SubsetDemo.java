package org.rowship.cluster.bench;

import static com.google.common.base.Preconditions.checkState;

import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.LocalOffice;
import org.rowship.cluster.bench.ShipmentModel.Shipment;
import org.rowship.platform.database.Sql;

/** Follows one shipment between the partial depots of the sites 1, 2 and 3. */
public record SubsetDemo(LocalCluster cluster, Duration timeout, PrintStream log) {
  public static final SubsetNetwork NETWORK = new SubsetNetwork(3, 3, 10_000);

  public void run() throws Exception {
    Deployment deployment = new LocalDeployment(cluster);
    ShipmentModel model = new ShipmentModel(deployment, NETWORK);
    for (LocalOffice office : cluster.getOffices()) {
      try (Connection connection = office.connect()) {
        log.printf(
            Locale.ROOT,
            "  %s holds %,d shipments%n",
            office.getName(),
            Sql.queryLong(connection, "SELECT count(*) FROM shipment"));
      }
    }
    try (Connection depot = cluster.getOffice("depot-1").connect()) {
      long id = Sql.queryLong(depot, "SELECT rowship.next_key()");
      log.println("depot-1 books a shipment from site 1 to site 2, and scans it");
      Sql.call(depot, "SELECT book_shipment(?, 1, 2)", id);
      printHolders(id);

      log.println("Cut off, depot-1 reroutes it to site 3, and then reconnects");
      deployment.setLinkCut("depot-1", true);
      Sql.update(depot, "UPDATE shipment SET to_site = 3 WHERE id = ?", id);
      deployment.setLinkCut("depot-1", false);
      printHolders(id);
      model.shipmentsById.put(id, new Shipment(1, 3, 0));

      log.println("depot-1 tries to move it out of its own subscription");
      log.println("  " + describeRefusal(depot, id));
    }
    model.checkOffices();
    log.println("Each office has exactly its rows.");
  }

  private void printHolders(long id) throws Exception {
    cluster.waitUntilConverged(timeout);
    List<String> names = new ArrayList<>();
    for (LocalOffice office : cluster.getOffices()) {
      try (Connection connection = office.connect()) {
        if (Sql.queryBoolean(
            connection, "SELECT EXISTS (SELECT FROM scan WHERE shipment_id = ?)", id)) {
          names.add(office.getName());
        }
      }
    }
    log.println("  it is with its scan at " + String.join(", ", names));
  }

  private static String describeRefusal(Connection depot, long id) {
    try {
      Sql.update(depot, "UPDATE shipment SET from_site = 2 WHERE id = ?", id);
    } catch (SQLException e) {
      checkState("RS003".equals(e.getSQLState()), "expected SQLSTATE RS003, but got %s", e);
      return String.valueOf(e.getMessage()).lines().findFirst().orElseThrow();
    }
    throw new IllegalStateException("depot-1 has saved a shipment that it does not hold");
  }
}
