package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.migration.IndexBuilds;
import org.rowship.coordination.migration.MigrationStore;
import org.rowship.platform.text.TextTable;
import picocli.CommandLine.Command;

/** {@code rowship schema list}. */
@Command(
    name = "list",
    description =
        "Lists the migrations that this office has received, and the progress of their indexes. The JSON includes their scripts.",
    footer = "  rowship schema list")
final class SchemaListCommand extends ReportCommand {

  record Report(
      List<MigrationStore.Entry> migrations,
      @Nullable String failure,
      List<IndexBuilds.Status> indexBuilds) {
    String formatText() {
      TextTable table = new TextTable("VERSION", "STATE", "CREATED", "DESCRIPTION");
      for (MigrationStore.Entry entry : migrations) {
        table.addRow(
            String.valueOf(entry.version()),
            formatState(entry),
            entry.createdAt().truncatedTo(ChronoUnit.SECONDS).toString(),
            entry.description());
      }
      List<String> lines = new ArrayList<>();
      for (IndexBuilds.Status build : indexBuilds) {
        String name =
            build.version() == null
                ? "The index of a running 'schema apply'"
                : "The index %s of migration %d".formatted(build.index(), build.version());
        lines.add("%s on %s: %s".formatted(name, build.table(), build.progress()));
        if (build.failure() != null) {
          lines.add(build.failure());
        }
      }
      if (failure != null) {
        lines.add(failure);
      }
      return table
          + lines.stream()
              .map(line -> "\n" + TextTable.escapeControls(line))
              .collect(Collectors.joining());
    }

    private String formatState(MigrationStore.Entry entry) {
      if (indexBuilds.stream()
          .anyMatch(build -> Objects.equals(build.version(), entry.version()))) {
        return "building";
      }
      return entry.applied() ? "applied" : "pending";
    }
  }

  @Override
  public Integer call() throws IOException, SQLException {
    try (Connection connection = office.connect()) {
      Report report =
          new Report(
              MigrationStore.readEntries(connection),
              MigrationStore.readFailure(connection),
              IndexBuilds.readStatuses(connection));
      json.print(report, report::formatText);
    }
    return 0;
  }
}
