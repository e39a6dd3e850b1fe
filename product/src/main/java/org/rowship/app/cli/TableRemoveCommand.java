package org.rowship.app.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.rowship.coordination.migration.SchemaChange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowship table remove}. */
@Command(
    name = "remove",
    description = {
      "Ends the replication of tables and restores their own columns. Run it at the head office.",
      "It first waits until all offices have each other's saved changes. Each keeps its rows."
    },
    footer = "  rowship table remove invoice")
final class TableRemoveCommand implements Callable<Integer> {
  @Mixin private MigrationOptions migration;

  @Parameters(paramLabel = "TABLE", arity = "1..*", description = "Names as in SQL.")
  private List<String> names;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "2m",
      description = "How long to wait for all offices. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Option(
      names = "--allow-offline",
      description =
          "Does not wait. An unshipped change stays at its origin, and other offices see it only in rowship.discarded_value.")
  private boolean allowsOffline;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    SchemaChange change =
        new SchemaChange("table remove " + String.join(" ", names), "", null, List.of(), names);
    if (!allowsOffline) {
      migration.awaitSavedChanges(change, timeout);
    }
    return migration.issueMigration(change, false);
  }
}
