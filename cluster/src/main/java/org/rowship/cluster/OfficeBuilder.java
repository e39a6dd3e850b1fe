package org.rowship.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.rowship.app.setup.Installer;
import org.rowship.app.setup.OfficeSetup;
import org.rowship.cluster.process.Commands;
import org.rowship.coordination.enrolment.EnrolmentService;
import org.rowship.operations.server.ServerTuning;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.pki.CertificateAuthority;
import org.rowship.platform.pki.OfficeCredentials;

/** Creates one office's directory by the procedures behind {@code init} and {@code join}. */
final class OfficeBuilder {
  private final ClusterLayout layout;
  private final LocalCluster cluster;
  private final LocalOffice office;

  /** Exists while the directory holds nothing worth keeping. */
  private final Path incompleteMarker;

  OfficeBuilder(ClusterLayout layout, LocalCluster cluster, LocalOffice office) {
    this.layout = layout;
    this.cluster = cluster;
    this.office = office;
    incompleteMarker = office.getDirectory().resolve("incomplete");
  }

  /** Creates an office of a new cluster. Only the head office runs {@code seedFile}. */
  void createOffice(Path schemaFile, @Nullable Path seedFile) throws IOException, SQLException {
    createDatabase(schemaFile);
    if (isHead()) {
      if (seedFile != null) {
        office.getServer().runScript("the seed file", seedFile);
      }
      createSetup(cluster.getNetwork()).initializeHeadOffice();
    } else {
      joinNetwork(cluster.getNetwork());
    }
    Files.delete(incompleteMarker);
  }

  void rebuildIfMissing() throws IOException {
    if (!LocalCluster.isMissingOrEmpty(office.getDirectory()) && !Files.exists(incompleteMarker)) {
      replaceRevokedKey();
      return;
    }
    office.kill(ProcessKind.BOTH);
    ClusterLayout.deleteRecursively(office.getDirectory());
    try {
      createDatabase(layout.getSchemaFile());
      joinNetwork(cluster.getNetwork());
    } catch (SQLException e) {
      throw new IOException("cannot rebuild " + office.getName() + ": " + e.getMessage(), e);
    }
    OfficeCredentials.read(getTlsDirectory()).write(layout.getRebuildCredentials(office.getName()));
    Files.delete(incompleteMarker);
  }

  /**
   * Enrols a disk from before the last rebuild, as {@code join --keep-database} would. It has taken
   * the rebuilt disk's directory, so no second server of the office exists.
   */
  private void replaceRevokedKey() throws IOException {
    Path saved = layout.getRebuildCredentials(office.getName());
    if (Files.exists(saved.resolve(OfficeCredentials.CERTIFICATE_FILE))
        && Files.exists(getTlsDirectory().resolve(OfficeCredentials.CERTIFICATE_FILE))) {
      OfficeCredentials rebuilt = OfficeCredentials.read(saved);
      if (OfficeCredentials.read(getTlsDirectory())
          .getOfficeKey()
          .isReplacedBy(rebuilt.getOfficeKey())) {
        rebuilt.write(getTlsDirectory());
      }
    }
  }

  private Path getTlsDirectory() {
    return OfficeDirectory.getTlsDirectory(office.getDirectory());
  }

  private void createDatabase(Path schemaFile) throws IOException, SQLException {
    Files.createDirectories(office.getDirectory());
    Files.createFile(incompleteMarker);
    if (isHead()) {
      Commands.runCommand(
          "cp",
          "-aT",
          layout.getAuthorityDirectory().toString(),
          EnrolmentService.getAuthorityDirectory(office.getDirectory()).toString());
    }
    office.createServer();
    try (Connection connection = office.connectAsAdmin()) {
      for (ServerTuning.SettingChange change : ServerTuning.findCompressionChanges(connection)) {
        Sql.execute(connection, change.formatStatement());
        Sql.execute(connection, "SELECT pg_reload_conf()");
      }
    }
    Installer.installKeyFunction(new Database(office.getServer().getAdminUrl()), office.getId());
    office.getServer().runScript("the schema file", schemaFile);
  }

  private void joinNetwork(NetworkConfig network) throws IOException, SQLException {
    createSetup(network)
        .joinNetwork(
            CertificateAuthority.open(layout.getAuthorityDirectory())::issueCredentials,
            null,
            null,
            false);
  }

  private OfficeSetup createSetup(NetworkConfig network) {
    return new OfficeSetup(
        office.getDirectory(), office.createSettings(), network, false, System.err::println);
  }

  private boolean isHead() {
    return office.getId() == cluster.getHead().getId();
  }
}
