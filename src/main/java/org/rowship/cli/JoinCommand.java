package org.rowship.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.rowship.config.NetworkConfig;
import org.rowship.config.OfficeDirectory;
import org.rowship.config.OfficeSettings;
import org.rowship.pki.CertificateAuthority;
import org.rowship.setup.OfficeSetup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rowship join}. */
@Command(
    name = "join",
    description = "Adds or rebuilds an office. Its tables must exist and be empty.",
    footer = "  rowship join --config network.yaml --office depot-1 --ca /mnt/backup/ca")
final class JoinCommand implements Callable<Integer> {
  @Mixin private SetupOptions setup;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The network file.")
  private Path configFile;

  @Option(names = "--office", paramLabel = "NAME", required = true, description = "This office.")
  private String officeName;

  @Option(
      names = "--ca",
      paramLabel = "DIR",
      required = true,
      description = "The head office's directory 'ca', or its backup.")
  private Path authorityDirectory;

  @Override
  public Integer call() throws IOException, SQLException {
    NetworkConfig network = NetworkConfig.read(configFile);
    OfficeSettings settings = setup.createSettings(network, network.getOffice(officeName));
    OfficeDirectory office =
        OfficeSetup.join(
            setup.getDirectory(),
            settings,
            network,
            CertificateAuthority.open(authorityDirectory)::issue);
    System.out.printf(
        "Created the office %s. Its agent fetches the rows: rowship run --directory %s%n",
        settings.name(), office.getPath());
    return 0;
  }
}
