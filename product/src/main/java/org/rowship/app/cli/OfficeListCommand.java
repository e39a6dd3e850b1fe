package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.text.TextTable;
import picocli.CommandLine.Command;

/** {@code rowship office list}. */
@Command(
    name = "list",
    description = "Shows each office, including the retired ones. It needs no running agent.",
    footer = "  rowship office list")
final class OfficeListCommand extends ReportCommand {
  /** {@code subscription} is null for a full office. */
  record Entry(
      String name,
      int id,
      @Nullable String parent,
      @Nullable String address,
      boolean retired,
      @Nullable List<String> subscription) {
    static Entry of(Office office, Topology topology) {
      return new Entry(
          office.name(),
          office.id(),
          office.parentId() == Office.NONE ? null : topology.getName(office.parentId()),
          office.address(),
          office.retired(),
          office.isPartial() ? office.subscription().getValues() : null);
    }
  }

  record Report(List<Entry> offices) {
    String formatText() {
      TextTable text = new TextTable("OFFICE", "ID", "PARENT", "ADDRESS", "STATE", "ROWS");
      for (Entry entry : offices) {
        text.addRow(
            entry.name(),
            String.valueOf(entry.id()),
            Objects.requireNonNullElse(entry.parent(), "-"),
            Objects.requireNonNullElse(entry.address(), "-"),
            entry.retired() ? "retired" : "active",
            entry.subscription() == null
                ? "all"
                : "subscription " + String.join(",", entry.subscription()));
      }
      return text.toString();
    }
  }

  @Override
  public Integer call() throws IOException, SQLException {
    try (Connection connection = office.connect()) {
      Topology topology =
          OfficeTable.readTopology(connection)
              .orElseThrow(
                  () ->
                      new IllegalStateException(
                          "this office does not have its first copy yet; run the command at another office"));
      Report report =
          new Report(
              topology.offices().stream().map(member -> Entry.of(member, topology)).toList());
      json.print(report, report::formatText);
    }
    return 0;
  }
}
