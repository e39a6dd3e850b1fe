package org.rowship.app.setup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.OfficeSettings;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.pki.CertificateAuthority;
import org.rowship.storage.catalog.AgentRole;
import org.rowship.storage.catalog.Installer;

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
    Database login =
        Installer.initialize(
            new Database(settings.databaseUrl()), network.topology(), network.tables());
    return OfficeDirectory.write(directory, settings.withDatabaseUrl(login.getUrl()), network);
  }

  /**
   * Adds or rebuilds an office, whose tables must be empty unless {@code adoptsRows}. Its agent
   * then fetches the rows.
   */
  public static OfficeDirectory join(
      Path directory,
      OfficeSettings settings,
      NetworkConfig network,
      CredentialSource credentials,
      boolean adoptsRows)
      throws IOException, SQLException {
    checkDirectory(directory, settings.name());
    Database login =
        Installer.join(
            new Database(settings.databaseUrl()), settings.id(), network.tables(), adoptsRows);
    credentials.issue(settings.id(), OfficeDirectory.getTlsDirectory(directory));
    return OfficeDirectory.write(directory, settings.withDatabaseUrl(login.getUrl()), network);
  }

  /** Replaces the credentials and files of an office whose database is intact. */
  public static OfficeDirectory reenrol(
      Path directory, OfficeSettings settings, NetworkConfig network, CredentialSource credentials)
      throws IOException, SQLException {
    checkDirectory(directory, settings.name());
    try (Connection connection = new Database(settings.databaseUrl()).connect()) {
      if (Sql.queryBoolean(connection, "SELECT to_regclass('rowship.local_state') IS NULL")
          || Sql.query(
                  connection,
                  "SELECT FROM rowship.local_state WHERE office_id = ?",
                  row -> true,
                  settings.id())
              .isEmpty()) {
        throw new IllegalArgumentException(
            "--keep-database was passed, but the database is not that of '"
                + settings.name()
                + "'");
      }
    }
    credentials.issue(settings.id(), OfficeDirectory.getTlsDirectory(directory));
    Database login = AgentRole.renewLogin(new Database(settings.databaseUrl()));
    return OfficeDirectory.write(directory, settings.withDatabaseUrl(login.getUrl()), network);
  }

  /**
   * Creates {@code directory} if it is missing. Fails if it is read-only or holds another office.
   */
  public static void checkDirectory(Path directory, String officeName) throws IOException {
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
    }
    if (!Files.isWritable(directory)) {
      throw new IllegalArgumentException(directory + " is not writable");
    }
    if (OfficeDirectory.exists(directory)
        && !OfficeDirectory.open(directory).getSettings().name().equals(officeName)) {
      throw new IllegalArgumentException(
          directory + " holds another office than '" + officeName + "'");
    }
  }
}
