package org.rowship.app.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.migration.SchemaChange;
import org.rowship.core.topology.TableWriters;
import org.rowship.platform.config.ScopeConfig;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.config.UnreleasedFeature;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowship table add}. */
@Command(
    name = "add",
    description = {
      "Starts to replicate tables that exist at every office. Run it at the head office.",
      "Each office's existing rows replicate as its inserts."
    },
    footer = {"  rowship table add invoice invoice_line", "  rowship table add tariff --token"})
final class TableAddCommand implements Callable<Integer> {
  @Mixin private MigrationOptions migration;
  @Mixin private FixScriptOption fixScript;

  @Parameters(paramLabel = "TABLE", arity = "1..*", description = "Names as in SQL.")
  private List<String> names;

  @Option(names = "--token", description = "Protects the rows with edit tokens.")
  private boolean token;

  @Option(
      names = "--token-condition",
      paramLabel = "SQL",
      description = "Protects only the rows that meet this condition when they are inserted.")
  private @Nullable String tokenCondition;

  @Option(
      names = "--scope",
      paramLabel = "COLUMN",
      split = ",",
      hidden = true,
      description =
          "The columns by which offices subscribe to the rows. With --dry-run, prints the script that puts them into the keys. Default: each office holds all rows.")
  private @Nullable List<String> scopeColumns;

  @Option(
      names = "--writers",
      paramLabel = "OFFICE",
      split = ",",
      hidden = true,
      description = "The offices that may write the tables. Default: all.")
  private @Nullable List<String> writerNames;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    ScopeConfig scope = parseScope();
    if (writerNames != null) {
      UnreleasedFeature.TABLE_WRITERS.checkOption("--writers");
    }
    TableWriters writers = migration.resolveWriters(writerNames);
    List<TableConfig> tables =
        names.stream()
            .map(
                name ->
                    new TableConfig(
                        name, token || tokenCondition != null, tokenCondition, scope, writers))
            .toList();
    OptionalInt exitCode = migration.checkAddedTables(tables, fixScript);
    if (exitCode.isPresent()) {
      return exitCode.getAsInt();
    }
    return migration.issueMigration(SchemaChange.ofAddition(tables), false);
  }

  private ScopeConfig parseScope() {
    if (scopeColumns == null) {
      return ScopeConfig.NONE;
    }
    UnreleasedFeature.SUBSETS.checkOption("--scope");
    if (scopeColumns.isEmpty() || scopeColumns.stream().anyMatch(String::isBlank)) {
      throw new IllegalArgumentException(
          "--scope has an empty name; list columns like from_site,to_site, or omit it for a shared table");
    }
    return ScopeConfig.of(scopeColumns.stream().map(String::strip).toList());
  }
}
