package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.rowship.coordination.migration.MigrationIssuer;
import org.rowship.coordination.migration.SchemaChange;
import org.rowship.operations.convergence.Convergence;
import org.rowship.platform.admin.AdminClient;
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

  /** Reports the findings that {@code tables} add. Returns whether none is an obstacle. */
  boolean checkAddedTables(List<TableConfig> tables, FixScriptOption fixScript)
      throws IOException, SQLException {
    try (Connection connection = office.open().getDatabase().connect()) {
      StoredFormat.requireCurrent(connection);
      IncompatibilityReport report = IncompatibilityFinder.findAddedObstacles(connection, tables);
      boolean canAdd = fixScript.reportFindings(report, "rowship schema apply");
      if (!canAdd) {
        json.print(report, () -> "Nothing was changed.");
      }
      return canAdd;
    }
  }

  int issueMigration(SchemaChange change, boolean allowsConstraints)
      throws IOException, SQLException, InterruptedException {
    MigrationIssuer.Report report =
        new MigrationIssuer(
                office.open(),
                new MigrationIssuer.Options(isDryRun, allowsConstraints, assumesCurrent))
            .issueMigration(change);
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

  /**
   * Checks {@code change}, and then waits until all offices have what was saved before the call.
   */
  void awaitSavedChanges(SchemaChange change, Duration timeout)
      throws IOException, SQLException, InterruptedException {
    if (!isDryRun) {
      OfficeDirectory directory = office.open();
      new MigrationIssuer(directory, new MigrationIssuer.Options(true, false, true))
          .issueMigration(change);
      Convergence.Result result =
          Convergence.tryAwaitConvergence(new AdminClient(directory), timeout);
      if (!result.converged()) {
        throw new IllegalStateException(
            result.formatDelays("nothing was changed, because offices may have unshipped changes")
                + "\nRepeat the command when they have caught up.");
      }
    }
  }
}
