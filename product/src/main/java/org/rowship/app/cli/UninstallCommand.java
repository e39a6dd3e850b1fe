package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rowship.app.setup.Uninstaller;
import org.rowship.platform.database.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rowship uninstall}. */
@Command(
    name = "uninstall",
    description = {
      "Turns an office's database, or a restored copy, back into a plain one. The rows stay.",
      "It contacts no other office, and refuses while the database has unshipped edits."
    },
    footer = "  rowship uninstall --database postgresql://postgres@localhost/freight_staging")
final class UninstallCommand implements Callable<Integer> {
  @Mixin private OfficeOptions office;
  @Mixin private DryRunOption dryRun;
  @Mixin private JsonOption json;

  @Option(
      names = "--database",
      paramLabel = "URL",
      description =
          "A superuser's postgresql:// URL. Default: ROWSHIP_DATABASE, or a local cluster's.")
  private @Nullable String databaseUrl = System.getenv("ROWSHIP_DATABASE");

  @Option(
      names = "--force",
      description = "Continues despite unshipped edits, which then stay in this database only.")
  private boolean allowsUnshipped;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    String url = databaseUrl != null ? databaseUrl : office.findSuperuserUrl(office.open());
    try (Connection connection = new Database(url).connect()) {
      Uninstaller.Report report =
          Uninstaller.removeIncompleteInstallation(connection, dryRun.isEnabled())
              ? new Uninstaller.Report(connection.getCatalog(), List.of(), 0, null)
              : new Uninstaller(connection).uninstallSchema(allowsUnshipped, dryRun.isEnabled());
      json.print(
          report,
          () ->
              (dryRun.isEnabled()
                          ? "Would remove Rowship from the database %s and %s of its tables. Nothing was changed."
                          : "Removed Rowship from the database %s and %s of its tables. Unless it is a copy, disable its agent's service, and retire its office.")
                      .formatted(report.database(), report.tables().size())
                  + (report.setAsideTable() == null
                      ? ""
                      : "\nThe table %s has the rows that were set aside and collide with the tables' rows or constraints."
                          .formatted(report.setAsideTable())));
    }
    return 0;
  }
}
