package org.rowship.app.cli;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.app.setup.OfficeSetup;
import org.rowship.app.setup.ServerPreparation;
import org.rowship.core.route.RouteDelays;
import org.rowship.core.topology.Office;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.OfficeSettings;
import org.rowship.platform.database.Database;
import org.rowship.platform.text.TextTable;
import picocli.CommandLine.Option;

/** The options of {@code init} and {@code join}. */
final class SetupOptions {
  @Option(
      names = "--directory",
      paramLabel = "DIR",
      defaultValue = "${env:ROWSHIP_DIRECTORY:-.}",
      description = "Where to create the office. Default: ROWSHIP_DIRECTORY, or the current one.")
  private Path directory;

  @Option(
      names = "--database",
      paramLabel = "URL",
      description =
          "A superuser's postgresql:// URL. Default: ROWSHIP_DATABASE, or the network file's.")
  private @Nullable String databaseUrl = System.getenv("ROWSHIP_DATABASE");

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where to accept children. Default: the port of the office's address.")
  private @Nullable HostAndPort listen;

  @Option(
      names = "--admin-listen",
      paramLabel = "HOST:PORT",
      description =
          "The loopback address for commands and metrics. Default: "
              + OfficeSettings.DEFAULT_ADMIN_LISTEN
              + ".")
  private @Nullable HostAndPort adminListen;

  @Option(
      names = "--store-superuser-password",
      description =
          "Lets the agent log in with the superuser's URL. No role is created, and no owner changes.")
  private boolean storesSuperuser;

  @Option(
      names = "--restart-timeout",
      paramLabel = "DURATION",
      defaultValue = "1h",
      converter = DurationConverter.class,
      description = "How long to wait if PostgreSQL needs a restart. Default: ${DEFAULT-VALUE}.")
  private Duration restartTimeout;

  OfficeSetup createSetup(NetworkConfig network, Office office, PrintStream output)
      throws IOException {
    return new OfficeSetup(
        directory,
        createSettings(network, office),
        network,
        storesSuperuser,
        notice -> output.println(TextTable.escapeControls(notice)));
  }

  void prepareServer(Database database, PrintStream output)
      throws SQLException, InterruptedException {
    ServerPreparation server = new ServerPreparation(database, output);
    List<String> errors = server.findErrors();
    if (!errors.isEmpty()) {
      throw new IllegalArgumentException("the database is not ready: " + String.join("\n", errors));
    }
    server.prepareServer(restartTimeout);
  }

  Path getDirectory() {
    return directory;
  }

  /** An office that already has its directory keeps the settings for which no option is passed. */
  private OfficeSettings createSettings(NetworkConfig network, Office office) throws IOException {
    Office parent = network.topology().findOffice(office.parentId());
    if (parent != null && parent.address() == null) {
      throw new IllegalArgumentException(
          "the parent '%s' has no 'address' in the network file, so '%s' cannot dial it"
              .formatted(parent.name(), office.name()));
    }
    OfficeSettings defaults =
        OfficeDirectory.exists(directory)
            ? OfficeDirectory.open(directory).getSettings()
            : createDefaults(network, office);
    return new OfficeSettings(
        office.name(),
        office.id(),
        databaseUrl != null ? databaseUrl : defaults.databaseUrl(),
        listen != null ? listen : defaults.listen(),
        adminListen != null ? adminListen : defaults.adminListen(),
        defaults.socksProxy(),
        defaults.bandwidthMbitS(),
        defaults.clusterDirectory(),
        defaults.routeDelays());
  }

  private OfficeSettings createDefaults(NetworkConfig network, Office office) {
    String url = databaseUrl != null ? databaseUrl : network.databaseUrls().get(office.name());
    if (url == null) {
      throw new IllegalArgumentException(
          "office '%s' has no database URL; set ROWSHIP_DATABASE, or pass --database"
              .formatted(office.name()));
    }
    HostAndPort address =
        office.address() == null ? null : HostAndPort.fromString(office.address());
    if (address != null && !OfficeSettings.isLoopback(address)) {
      address = HostAndPort.fromParts("0.0.0.0", address.getPort());
    }
    return new OfficeSettings(
        office.name(),
        office.id(),
        url,
        address,
        OfficeSettings.parseAddress(OfficeSettings.DEFAULT_ADMIN_LISTEN),
        null,
        null,
        null,
        RouteDelays.DEFAULT);
  }
}
