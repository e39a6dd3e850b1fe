package org.rowship.app.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import org.rowship.coordination.migration.SchemaChange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code rowship table remove}. */
@Command(
    name = "remove",
    description = {
      "Ends the replication of tables and restores their own columns. Run it at the head office.",
      "Each office keeps its rows. Changes that are still in transit stay at their origin only."
    },
    footer = "  rowship wait && rowship table remove invoice")
final class TableRemoveCommand implements Callable<Integer> {
  @Mixin private MigrationOptions migration;

  @Parameters(paramLabel = "TABLE", arity = "1..*", description = "Names as in SQL.")
  private List<String> names;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    return migration.issueMigration(
        new SchemaChange("table remove " + String.join(" ", names), "", null, List.of(), names),
        false);
  }
}
