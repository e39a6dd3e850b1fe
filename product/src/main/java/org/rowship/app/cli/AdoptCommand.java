package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.rowship.coordination.adoption.AdoptionPublisher;
import org.rowship.coordination.adoption.AdoptionSummary;
import org.rowship.coordination.adoption.ReceivedRowStaging;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.LocalState;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rowship office adopt}. */
@Command(
    name = "adopt",
    description = {
      "Publishes the rows that 'join --adopt' or 'office recover' set aside at this office.",
      "Equal rows need nothing, extra rows replicate, and differing rows become conflicts that the network's rows win."
    },
    footer = "  rowship office adopt --dry-run")
final class AdoptCommand extends ReportCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Mixin private DryRunOption dryRun;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    try (Connection connection = office.connect()) {
      if (!LocalState.hasRows(connection)) {
        throw new IllegalStateException(
            "this office does not have its first copy of the rows; start its agent, and see 'rowship status'");
      }
      ReceivedRowStaging.deleteArrivedRows(connection);
      AdoptionSummary summary = AdoptionSummary.compute(connection);
      if (summary.tables().isEmpty()) {
        json.print(summary, summary::formatText);
        return 0;
      }
      String outcome = dryRun.isEnabled() ? "Nothing was published." : publishRows(connection);
      json.print(summary, () -> summary.formatText().stripTrailing() + "\n" + outcome);
    }
    return 0;
  }

  private static String publishRows(Connection connection)
      throws SQLException, InterruptedException {
    AdoptionPublisher.approveRows(connection);
    while (Sql.queryBoolean(connection, "SELECT EXISTS (TABLE rowship.approved_adoption)")) {
      if (!Sql.queryBoolean(
          connection,
          "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = ? AND datname = current_database())",
          Database.AGENT_APPLICATION_NAME)) {
        return "The agent is not running. It publishes the rows when it starts.";
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
    return "The rows are published.";
  }
}
