package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.text.TextTable;
import org.rowship.storage.catalog.TableEntry;
import org.rowship.storage.catalog.WriteRefusal;
import picocli.CommandLine.Command;

/** {@code rowship table list}. */
@Command(
    name = "list",
    description = "Shows the replicated tables, and which of their rows need an edit token.",
    footer = "  rowship table list")
final class TableListCommand extends ReportCommand {

  record Report(List<TableConfig> tables, List<String> beingRemoved) {
    private static String formatProtection(TableConfig table) {
      String condition = table.tokenCondition() == null ? "" : " if " + table.tokenCondition();
      return table.token() ? "token" + condition : "none";
    }

    String formatText() {
      boolean hasScopes = tables.stream().anyMatch(table -> !table.scope().isEmpty());
      boolean hasWriters = tables.stream().anyMatch(table -> !table.writers().admitsAll());
      Map<String, Function<TableConfig, String>> columns = new LinkedHashMap<>();
      columns.put("TABLE", TableConfig::name);
      columns.put("PROTECTION", Report::formatProtection);
      if (hasScopes) {
        columns.put(
            "SCOPE", table -> table.scope().isEmpty() ? "shared" : table.scope().toString());
      }
      if (hasWriters) {
        columns.put("WRITERS", table -> table.writers().toString());
      }
      TextTable text = new TextTable(columns.keySet().toArray(String[]::new));
      for (TableConfig table : tables) {
        text.addRow(
            columns.values().stream().map(column -> column.apply(table)).toArray(String[]::new));
      }
      return beingRemoved.isEmpty()
          ? text.toString()
          : text.toString().stripTrailing()
              + "\nRead-only until their removal is complete: "
              + TextTable.escapeControls(String.join(", ", beingRemoved));
    }
  }

  @Override
  public Integer call() throws IOException, SQLException {
    try (Connection connection = office.open().getDatabase().connect()) {
      Report report =
          new Report(
              TableEntry.filterUserTables(TableEntry.readAll(connection)),
              WriteRefusal.readTableNames(connection));
      json.print(report, report::formatText);
    }
    return 0;
  }
}
