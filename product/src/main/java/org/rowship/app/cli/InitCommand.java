package org.rowship.app.cli;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import org.rowship.app.setup.OfficeSetup;
import org.rowship.app.setup.ServerPreparation;
import org.rowship.coordination.enrolment.EnrolmentService;
import org.rowship.operations.server.ServerTuning.SettingChange;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.storage.catalog.IncompatibilityReport;
import org.rowship.storage.catalog.IncompatibilityReport.SchemaIncompatibility;
import org.rowship.storage.catalog.SubscriptionChecks;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rowship init}. */
@Command(
    name = "init",
    description =
        "Creates the head office. The rows in its tables are copied to all other offices.",
    footer = {
      "  rowship init --config network.yaml --dry-run --fix-script fix.sql",
      "  rowship init --config network.yaml --directory /var/lib/rowship"
    })
final class InitCommand implements Callable<Integer> {
  @Mixin private SetupOptions setup;
  @Mixin private DryRunOption dryRun;
  @Mixin private FixScriptOption fixScript;
  @Mixin private JsonOption json;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The network file.")
  private Path configFile;

  record Report(
      boolean created,
      List<SchemaIncompatibility> obstacles,
      List<String> warnings,
      List<SettingChange> settings) {}

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    NetworkConfig network = NetworkConfig.read(configFile);
    OfficeSetup.requireNoOffice(setup.getDirectory());
    PrintStream output = json.getProgressStream();
    OfficeSetup office = setup.createSetup(network, network.topology().getHead(), output);
    ServerPreparation server = new ServerPreparation(office.getDatabase(), output);
    IncompatibilityReport findings =
        office
            .createInstaller()
            .findObstacles(network.tables())
            .addIncompatibilitys(server.findErrors());
    try (Connection connection = office.getDatabase().connect()) {
      findings =
          findings.addIncompatibilitys(
              SubscriptionObstacles.findObstacles(
                  new SubscriptionChecks(connection, network.tables()),
                  network.topology().offices(),
                  configFile));
    }
    if (findings.obstacles().isEmpty() && dryRun.isEnabled()) {
      findings =
          findings.addIncompatibilitys(office.createInstaller().findRowObstacles(network.tables()));
    }
    boolean creates = findings.obstacles().isEmpty() && !dryRun.isEnabled();
    Report report =
        new Report(creates, findings.obstacles(), findings.warnings(), server.planChanges());
    if (!fixScript.reportFindings(findings, "psql -f")) {
      json.print(report, () -> "Nothing was changed.");
      return 1;
    } else if (dryRun.isEnabled()) {

      report.settings().forEach(change -> output.println("Would run " + change.formatStatement()));
      json.print(report, () -> "There is no obstacle. Nothing was changed.");
      return 0;
    }
    setup.prepareServer(office.getDatabase(), output);
    Path directory = office.initializeHeadOffice().getPath();
    json.print(
        report,
        () ->
            "Created the head office %s. Back up %s. Unless systemd does, start the agent: rowship run --directory %s"
                .formatted(
                    office.settings().name(),
                    EnrolmentService.getAuthorityDirectory(directory),
                    directory));
    return 0;
  }
}
