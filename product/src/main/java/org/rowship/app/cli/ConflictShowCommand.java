package org.rowship.app.cli;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.conflict.Conflict;
import org.rowship.operations.conflict.ConflictReader;
import org.rowship.platform.text.TextTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code rowship conflict show} command. */
@Command(
    name = "show",
    description =
        "Compares a conflict's winner and loser by column. Only --json has long values in full.",
    footer = "  rowship conflict show 4611686018427387904")
final class ConflictShowCommand extends ReportCommand {
  private static final int MAX_VALUE_LENGTH = 60;

  @Parameters(paramLabel = "ID", description = "The conflict's ID.")
  private long conflictId;

  @Override
  public Integer call() throws IOException, SQLException {
    try (Connection connection = office.connect()) {
      Conflict.Comparison comparison =
          new ConflictReader(connection).readComparison(conflictId, Long.MAX_VALUE);
      json.print(comparison, () -> formatComparison(comparison));
    }
    return 0;
  }

  private static String formatComparison(Conflict.Comparison comparison) {
    Conflict conflict = comparison.conflict();
    TextTable table = new TextTable("", "COLUMN", "WINNER", "LOSER");
    table.addRow(
        "",
        "(office)",
        Objects.toString(conflict.winningOffice(), "-"),
        Objects.toString(conflict.losingOffice(), "-"));
    table.addRow(
        "",
        "(edited at)",
        Objects.toString(conflict.winningEditedAt(), "-"),
        Objects.toString(conflict.losingEditedAt(), "-"));
    if (conflict.winningNewKey() != null || conflict.losingNewKey() != null) {
      table.addRow(
          "",
          "(new key)",
          Objects.toString(conflict.winningNewKey(), "-"),
          Objects.toString(conflict.losingNewKey(), "-"));
    }
    for (Conflict.Column column : comparison.columns()) {
      table.addRow(
          column.different() ? "*" : "",
          column.name(),
          "winning".equals(comparison.absentSidesByColumn().get(column.name()))
              ? "(no such column)"
              : formatValue(comparison.winnerExists(), column.winningValue()),
          "losing".equals(comparison.absentSidesByColumn().get(column.name()))
              ? "(no such column)"
              : formatValue(comparison.loserExists(), column.losingValue()));
    }
    String title =
        "%s %s: %s, %s"
            .formatted(conflict.tableName(), conflict.rowKey(), conflict.kind(), conflict.state());
    return Stream.concat(Stream.of(title), listDetails(comparison).stream())
            .map(TextTable::escapeControls)
            .collect(Collectors.joining("\n", "", "\n\n"))
        + table;
  }

  private static List<String> listDetails(Conflict.Comparison comparison) {
    Conflict conflict = comparison.conflict();
    List<String> differingNames =
        comparison.columns().stream()
            .filter(Conflict.Column::different)
            .map(Conflict.Column::name)
            .toList();
    List<String> details = new ArrayList<>();
    details.add(
        "Differing columns (*): "
            + (differingNames.isEmpty() ? "none" : String.join(", ", differingNames)));
    details.add(
        conflict.kept() == null
            ? "Winning change: " + Objects.toString(conflict.winningChange(), "-")
            : "Kept: "
                + conflict.kept()
                + ". The winner is shown as it "
                + (comparison.winnerIsHistorical() ? "was then." : "is now."));
    if (conflict.kept() == null) {
      details.add("Edited again after this conflict: " + conflict.formatEditedAgain());
    }
    if (conflict.mergeError() != null) {
      details.add("Not merged: " + conflict.mergeError());
    }
    return details;
  }

  private static String formatValue(boolean rowExists, @Nullable String value) {
    if (!rowExists) {
      return "(deleted)";
    }
    return value == null ? "(null)" : Ascii.truncate(value, MAX_VALUE_LENGTH, "...");
  }
}
