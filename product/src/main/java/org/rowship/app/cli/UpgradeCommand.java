package org.rowship.app.cli;

import java.sql.Connection;
import java.util.List;
import org.rowship.app.agent.OfficeUpgrade;
import org.rowship.coordination.upgrade.SuperuserUpgrade;
import org.rowship.core.version.FormatVersion;
import org.rowship.platform.config.OfficeDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rowship upgrade}. */
@Command(
    name = "upgrade",
    description = {
      "Runs the part of an office's upgrade that needs a superuser.",
      "The agent does the rest when it starts, and can keep running. Repeating the command is safe."
    },
    footer = "  rowship upgrade --database postgresql://postgres:PASSWORD@localhost/freight")
final class UpgradeCommand extends ReportCommand {

  @Mixin private SuperuserOption superuserOption;

  record Result(String office, String release, List<String> wasMissing) {}

  @Override
  public Integer call() throws Exception {
    OfficeDirectory directory = office.open();
    try (Connection superuser = superuserOption.getDatabase(office, directory).connect();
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
