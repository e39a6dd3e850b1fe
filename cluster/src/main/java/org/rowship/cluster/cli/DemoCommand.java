package org.rowship.cluster.cli;

import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.bench.Deployment;
import org.rowship.cluster.bench.LocalDeployment;
import org.rowship.operations.verify.Verifier;
import org.rowship.operations.verify.VerifyReport;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Sql;
import picocli.CommandLine.Command;

/** {@code rowship demo}. */
@Command(
    name = "demo",
    description =
        "Runs a freight network on this machine: cuts off a depot, edits on both sides, heals and verifies.",
    subcommands = SubsetDemoCommand.class,
    footer = "  rowship demo --offices 7 --keep")
public final class DemoCommand extends ScenarioCommand {
  private static final String CONFLICT_QUERY =
      """
      SELECT format(E'One of the conflicts, in %s %s:\\n  winner, in the table: %s set status %L, price %s\\n'
        '  loser, in rowship.conflict: %s set status %L, price %s', table_name, row_key,
        winning_office, winning_row ->> 'status', winning_row ->> 'price',
        losing_office, losing_row ->> 'status', losing_row ->> 'price')
      FROM rowship.conflict WHERE table_name = 'shipment' LIMIT 1
      """;

  @Override
  int chooseOfficeCount() {
    return 7;
  }

  @Override
  Duration getDefaultLiveDuration() {
    return Duration.ofSeconds(5);
  }

  @Override
  void inspectCluster(LocalCluster cluster, PrintStream log, Duration timeout)
      throws IOException, InterruptedException, SQLException, TimeoutException {
    try (Connection connection = cluster.getHead().connect()) {
      Sql.forEachRow(connection, CONFLICT_QUERY, row -> log.println(row.getString(1)));
    }
    mergeDeliveryWithPayment(cluster, log, timeout);
    VerifyReport report =
        Verifier.verifyCopies(OfficeDirectory.open(cluster.getHead().getDirectory()), timeout);
    if (!report.identical()) {
      throw new IllegalStateException("verification failed. " + report.formatSummary());
    }
    log.println("rowship verify: " + report.formatSummary());
  }

  private static void mergeDeliveryWithPayment(
      LocalCluster cluster, PrintStream log, Duration timeout)
      throws IOException, InterruptedException, SQLException, TimeoutException {
    Deployment deployment = new LocalDeployment(cluster);

    String depotName = "depot-1";
    try (Connection head = cluster.getHead().connect();
        Connection depot = cluster.getOffice(depotName).connect()) {
      long id = Sql.queryLong(head, "INSERT INTO parcel VALUES (rowship.next_key()) RETURNING id");
      cluster.waitUntilConverged(timeout);
      log.println(
          "Cut off again, "
              + depotName
              + " delivers a parcel while the head office records its payment");
      deployment.setLinkCut(depotName, true);
      Sql.update(depot, "UPDATE parcel SET delivered_at = now() WHERE id = ?", id);
      Sql.update(head, "UPDATE parcel SET paid_at = now() WHERE id = ?", id);
      deployment.setLinkCut(depotName, false);
      cluster.waitUntilConverged(timeout);
      log.println(
          Sql.<String>queryOne(
              depot,
              "SELECT format('  merged by rowship_merge: delivered at %s, paid at %s', delivered_at::time(0), paid_at::time(0))"
                  + " FROM parcel WHERE id = ? AND num_nulls(delivered_at, paid_at) = 0",
              row -> row.getString(1),
              id));
    }
  }
}
