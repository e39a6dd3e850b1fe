package org.rowship.setup;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.rowship.catalog.Installer;
import org.rowship.config.NetworkConfig;
import org.rowship.config.OfficeDirectory;
import org.rowship.config.OfficeSettings;
import org.rowship.database.Database;
import org.rowship.pki.CertificateAuthority;

/**
 * Creates an office: its certificate, the schema {@code rowship} in its database, and its
 * directory. {@code office.yaml} is written last, so a failed attempt can be repeated.
 */
public final class OfficeSetup {
  private OfficeSetup() {}

  /** Writes an office's key and certificates. */
  @FunctionalInterface
  public interface CredentialSource {
    void issue(int officeId, Path tlsDirectory) throws IOException;
  }

  /** Returns where the head office's directory holds the network's certificate authority. */
  public static Path getAuthorityDirectory(Path headDirectory) {
    return headDirectory.resolve("ca");
  }

  /** Creates the head office. The rows in its tables become the seed of all other offices. */
  public static OfficeDirectory initialize(
      Path directory, OfficeSettings settings, NetworkConfig network)
      throws IOException, SQLException {
    if (OfficeDirectory.exists(directory)) {
      throw new IllegalArgumentException(
          directory + " already holds an office; start it with 'rowship run'");
    }
    Path authorityDirectory = getAuthorityDirectory(directory);
    CertificateAuthority authority =
        CertificateAuthority.existsIn(authorityDirectory)
            ? CertificateAuthority.open(authorityDirectory)
            : CertificateAuthority.create(authorityDirectory);
    authority.issue(settings.id(), OfficeDirectory.getTlsDirectory(directory));
    Installer.initialize(
        new Database(settings.databaseUrl()), network.topology(), network.tables());
    return OfficeDirectory.write(directory, settings, network);
  }

  /** Adds or rebuilds an office with empty tables. Its agent then fetches the rows. */
  public static OfficeDirectory join(
      Path directory, OfficeSettings settings, NetworkConfig network, CredentialSource credentials)
      throws IOException, SQLException {
    if (OfficeDirectory.exists(directory)
        && OfficeDirectory.open(directory).getOfficeId() != settings.id()) {
      throw new IllegalArgumentException(
          directory + " holds another office than '" + settings.name() + "'");
    }
    credentials.issue(settings.id(), OfficeDirectory.getTlsDirectory(directory));
    Installer.join(new Database(settings.databaseUrl()), settings.id(), network.tables());
    return OfficeDirectory.write(directory, settings, network);
  }
}
