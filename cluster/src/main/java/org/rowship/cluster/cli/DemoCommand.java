package org.rowship.cluster.cli;

import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.rowship.cluster.LocalCluster;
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
    footer = "  rowship demo --offices 7 --keep")
public final class DemoCommand extends ScenarioCommand {
  private static final String CONFLICT_QUERY =
      """
      SELECT format(E'One of the conflicts, in %s %s:\\n  winner, in the table: %s set status %L, price %s\\n'
        '  loser, in rowship.conflict: %s set status %L, price %s', table_name, row_key,
        winning_office, winning_row ->> 'status', winning_row ->> 'price',
        losing_office, losing_row ->> 'status', losing_row ->> 'price')
      FROM rowship.conflict LIMIT 1
      """;

  @Override
  void inspectCluster(LocalCluster cluster, PrintStream log, Duration timeout)
      throws IOException, InterruptedException, SQLException {
    try (Connection connection = cluster.getHead().connect()) {
      Sql.forEachRow(connection, CONFLICT_QUERY, row -> log.println(row.getString(1)));
    }
    VerifyReport report =
        Verifier.verify(OfficeDirectory.open(cluster.getHead().getDirectory()), timeout);
    if (!report.identical()) {
      throw new IllegalStateException("verification failed. " + report.formatSummary());
    }
    log.println("rowship verify: " + report.formatSummary());
  }
}
