package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.migration.MigrationStore;
import org.rowship.platform.text.TextTable;
import picocli.CommandLine.Command;

/** {@code rowship schema list}. */
@Command(
    name = "list",
    description =
        "Lists the migrations that this office has received. The JSON includes their scripts.",
    footer = "  rowship schema list")
final class SchemaListCommand extends ReportCommand {

  record Report(List<MigrationStore.Entry> migrations, @Nullable String failure) {
    String formatText() {
      TextTable table = new TextTable("VERSION", "STATE", "CREATED", "DESCRIPTION");
      for (MigrationStore.Entry entry : migrations) {
        table.addRow(
            String.valueOf(entry.version()),
            entry.applied() ? "applied" : "pending",
            entry.createdAt().truncatedTo(ChronoUnit.SECONDS).toString(),
            entry.description());
      }
      return table + (failure == null ? "" : "\n" + TextTable.escapeControls(failure));
    }
  }

  @Override
  public Integer call() throws IOException, SQLException {
    try (Connection connection = office.connect()) {
      Report report =
          new Report(
              MigrationStore.readEntries(connection), MigrationStore.readFailure(connection));
      json.print(report, report::formatText);
    }
    return 0;
  }
}
