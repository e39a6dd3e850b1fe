package org.rowship.app.cli;

import java.sql.Connection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.app.agent.OfficeUpgrade;
import org.rowship.coordination.upgrade.SuperuserUpgrade;
import org.rowship.core.version.FormatVersion;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rowship upgrade}. */
@Command(
    name = "upgrade",
    description = {
      "Runs the part of an office's upgrade that needs a superuser.",
      "The agent does the rest when it starts, and can keep running. Repeating the command is safe."
    },
    footer = "  rowship upgrade --database postgresql://postgres:PASSWORD@localhost/freight")
final class UpgradeCommand extends ReportCommand {

  @Option(
      names = "--database",
      paramLabel = "URL",
      description =
          "A superuser's postgresql:// URL, which is not stored. Default: a local cluster's, or ROWSHIP_DATABASE.")
  private @Nullable String databaseUrl;

  record Result(String office, String release, List<String> wasMissing) {}

  @Override
  public Integer call() throws Exception {
    OfficeDirectory directory = office.open();
    String url = databaseUrl != null ? databaseUrl : office.findSuperuserUrl(directory);
    try (Connection superuser = new Database(url).connect();
        Connection agent = directory.getDatabase().connect()) {
      OfficeUpgrade.awaitUpgrade(directory, System.err::println);
      List<String> wasMissing =
          SuperuserUpgrade.runScripts(superuser, agent, directory.getOfficeId());
      Result result = new Result(directory.getSettings().name(), FormatVersion.RELEASE, wasMissing);
      json.print(
          result,
          () ->
              "The upgrade of %s to %s is complete.".formatted(result.office(), result.release()));
    }
    return 0;
  }
}
