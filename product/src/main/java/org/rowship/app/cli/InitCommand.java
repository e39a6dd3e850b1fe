package org.rowship.app.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.rowship.app.setup.OfficeSetup;
import org.rowship.operations.doctor.SettingChecks;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.OfficeSettings;
import org.rowship.platform.database.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rowship init}. */
@Command(
    name = "init",
    description =
        "Creates the head office. The rows in its tables are copied to all other offices.",
    footer = "  rowship init --config network.yaml --directory /var/lib/rowship")
final class InitCommand implements Callable<Integer> {
  @Mixin private SetupOptions setup;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The network file.")
  private Path configFile;

  @Override
  public Integer call() throws IOException, SQLException {
    NetworkConfig network = NetworkConfig.read(configFile);
    OfficeSettings settings = setup.createSettings(network, network.topology().getHead());
    SettingChecks.requireNoErrors(new Database(settings.databaseUrl()));
    OfficeDirectory office = OfficeSetup.initialize(setup.getDirectory(), settings, network);
    System.out.printf(
        "Created the head office %s. Back up %s, then start the agent: rowship run --directory %s%n",
        settings.name(), OfficeSetup.getAuthorityDirectory(office.getPath()), office.getPath());
    return 0;
  }
}
