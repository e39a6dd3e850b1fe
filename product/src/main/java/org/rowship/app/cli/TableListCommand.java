package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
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
    String formatText() {
      boolean hasScopes = tables.stream().anyMatch(table -> !table.scope().isEmpty());
      TextTable text =
          hasScopes
              ? new TextTable("TABLE", "PROTECTION", "SCOPE")
              : new TextTable("TABLE", "PROTECTION");
      for (TableConfig table : tables) {
        String condition = table.tokenCondition() == null ? "" : " if " + table.tokenCondition();
        String protection = table.token() ? "token" + condition : "none";
        if (hasScopes) {
          text.addRow(
              table.name(),
              protection,
              table.scope().isEmpty() ? "shared" : table.scope().toString());
        } else {
          text.addRow(table.name(), protection);
        }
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
