package org.rowship.app.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.migration.SchemaChange;
import org.rowship.platform.config.UnreleasedFeature;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowship table set-writers}. */
@Command(
    name = "set-writers",
    hidden = true,
    description = {
      "Sets the offices that may write replicated tables. Run it at the head office.",
      "An edit that an office saves before it has received the new list replicates as usual."
    },
    footer = {
      "  rowship table set-writers rate tariff --writers head,hub-1",
      "  rowship table set-writers rate --all-offices"
    })
final class TableSetWritersCommand implements Callable<Integer> {
  @Mixin private MigrationOptions migration;

  @Parameters(paramLabel = "TABLE", arity = "1..*", description = "Names as in SQL.")
  private List<String> names;

  @Option(
      names = "--writers",
      paramLabel = "OFFICE",
      split = ",",
      description = "The offices that may write the tables. It replaces the current list.")
  private @Nullable List<String> writerNames;

  @Option(names = "--all-offices", description = "Lets every office write the tables.")
  private boolean admitsAllOffices;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    UnreleasedFeature.TABLE_WRITERS.checkOption("'table set-writers'");
    if (admitsAllOffices == (writerNames != null)) {
      throw new IllegalArgumentException("pass either --writers or --all-offices");
    }
    return migration.issueMigration(
        SchemaChange.ofWriters(
            new SchemaChange.WriterChange(names, migration.resolveWriters(writerNames))),
        false);
  }
}
