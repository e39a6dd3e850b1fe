package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.coordination.migration.MigrationIssuer;
import org.rowship.coordination.migration.SchemaChange;
import org.rowship.core.topology.TableWriters;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.TableConfig;
import org.rowship.storage.catalog.IncompatibilityFinder;
import org.rowship.storage.catalog.IncompatibilityReport;
import org.rowship.storage.catalog.StoredFormat;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the commands that issue a migration have in common. */
final class MigrationOptions {
  @Mixin private OfficeOptions office;
  @Mixin private JsonOption json;

  @Option(
      names = "--dry-run",
      description = "Runs and checks the change at the head office, then rolls it back.")
  private boolean isDryRun;

  @Option(
      names = "--assume-current",
      description =
          "States that the head office's database was not restored from a backup, if a neighbor has been offline since it started.")
  private boolean assumesCurrent;

  /**
   * Reports the findings that {@code tables} add. Returns the exit code if one is an obstacle,
   * which is 0 only if a dry run has printed a script that removes them all.
   */
  OptionalInt checkAddedTables(List<TableConfig> tables, FixScriptOption fixScript)
      throws IOException, SQLException {
    try (Connection connection = office.open().getDatabase().connect()) {
      StoredFormat.requireCurrent(connection);
      IncompatibilityReport report = IncompatibilityFinder.findAddedObstacles(connection, tables);
      if (fixScript.reportFindings(report, "rowship schema apply")) {
        return OptionalInt.empty();
      }
      boolean printsScript =
          isDryRun
              && !fixScript.isEnabled()
              && tables.stream().anyMatch(table -> !table.scope().isEmpty());
      json.print(report, () -> printsScript ? report.fixScript() : "Nothing was changed.");
      boolean isScriptComplete =
          report.obstacles().stream().allMatch(obstacle -> obstacle.fix() != null);
      return OptionalInt.of(printsScript && isScriptComplete ? 0 : 1);
    }
  }

  /** Returns {@link TableWriters#ALL} for null {@code names}. */
  TableWriters resolveWriters(@Nullable List<String> names) throws IOException, SQLException {
    if (names == null) {
      return TableWriters.ALL;
    }
    try (Connection connection = office.connect()) {
      return TableWriters.resolveNames(
          names.stream().map(String::strip).toList(),
          OfficeTable.readTopology(connection)
              .orElseThrow(
                  () ->
                      new IllegalStateException(
                          "this office does not have its first copy of the rows; try again later")));
    }
  }

  int issueMigration(SchemaChange change, boolean allowsConstraints)
      throws IOException, SQLException, InterruptedException {
    return printReport(runMigration(change, allowsConstraints));
  }

  MigrationIssuer.Report runMigration(SchemaChange change, boolean allowsConstraints)
      throws IOException, SQLException, InterruptedException {
    return new MigrationIssuer(office.open(), getOptions(allowsConstraints)).issueMigration(change);
  }

  MigrationIssuer.Options getOptions(boolean allowsConstraints) {
    return new MigrationIssuer.Options(isDryRun, allowsConstraints, assumesCurrent);
  }

  JsonOption getJsonOption() {
    return json;
  }

  /** Checks {@code change} by a dry run, also without {@code --dry-run}. */
  MigrationIssuer.Report checkMigration(SchemaChange change)
      throws IOException, SQLException, InterruptedException {
    return new MigrationIssuer(office.open(), new MigrationIssuer.Options(true, false, true))
        .issueMigration(change);
  }

  int printReport(MigrationIssuer.Report report) throws IOException {
    report.warnings().forEach(warning -> System.err.println("rowship: warning: " + warning));
    json.print(
        report,
        () ->
            (report.committed()
                    ? "Committed migration %d (%s). Each office runs it when it is reachable; 'rowship wait' waits for all."
                    : "Migration %d (%s) would succeed at the head office. Nothing was changed.")
                .formatted(report.version(), report.description()));
    return 0;
  }

  boolean isDryRun() {
    return isDryRun;
  }

  OfficeDirectory openOffice() throws IOException {
    return office.open();
  }
}
