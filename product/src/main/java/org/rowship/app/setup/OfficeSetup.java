package org.rowship.app.setup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.enrolment.EnrolmentService;
import org.rowship.coordination.enrolment.SchemaTemplate;
import org.rowship.coordination.membership.MembershipFiles;
import org.rowship.coordination.migration.SchemaBaseline;
import org.rowship.coordination.recovery.FormerDatabases;
import org.rowship.coordination.recovery.LocationGuard;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.OfficeSettings;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.pki.CertificateAuthority;
import org.rowship.storage.catalog.LocalState;

/**
 * Creates an office: its certificate, the schema {@code rowship} in its database, and its
 * directory. {@code office.yaml} is written last, so a failed attempt can be repeated.
 *
 * @param settings with a superuser's database URL
 * @param storesSuperuser whether the agent keeps that URL instead of getting a role of its own
 */
public record OfficeSetup(
    Path directory,
    OfficeSettings settings,
    NetworkConfig network,
    boolean storesSuperuser,
    Consumer<String> notices) {
  /** Writes an office's key and certificates. */
  @FunctionalInterface
  public interface CredentialSource {
    void issueCredentials(int officeId, Path tlsDirectory) throws IOException;
  }

  public Installer createInstaller() {
    return new Installer(getDatabase(), settings.id(), storesSuperuser, notices);
  }

  public Database getDatabase() {
    return new Database(settings.databaseUrl());
  }

  /** Creates the head office. The rows in its tables become the seed of all other offices. */
  public OfficeDirectory initializeHeadOffice() throws IOException, SQLException {
    requireNoOffice(directory);
    Path authorityDirectory = EnrolmentService.getAuthorityDirectory(directory);
    CertificateAuthority authority =
        CertificateAuthority.existsIn(authorityDirectory)
            ? CertificateAuthority.open(authorityDirectory)
            : CertificateAuthority.create(authorityDirectory);
    authority.issueCredentials(settings.id(), OfficeDirectory.getTlsDirectory(directory));
    try (Connection connection = getDatabase().connect()) {
      SchemaTemplate.writeInitialDescription(
          directory, ExistingTables.describeTables(connection, network.tables()));
    }
    return writeDirectory(createInstaller().install(new HeadTableSetup(network)));
  }

  /**
   * Adds or rebuilds an office. Its agent then fetches the rows.
   *
   * @param template creates the database and the tables if it has a dump and they are missing
   * @param baseline null unless the operator has declared it
   */
  public OfficeDirectory joinNetwork(
      CredentialSource credentials,
      @Nullable SchemaTemplate template,
      @Nullable SchemaBaseline baseline,
      boolean adoptsRows)
      throws IOException, SQLException {
    checkDirectory(directory, settings.name());
    if (template != null && template.dump() != null) {
      DumpRestorer.createMissingDatabase(getDatabase(), template.dump(), notices);
    }
    JoinTableSetup tables;
    try (Connection connection = getDatabase().connect()) {
      tables =
          JoinTableSetup.planSetup(
              connection, network.tables(), template, baseline, adoptsRows, notices);
    }
    Database login =
        createInstaller().install(tables, network.topology().getSubscription(settings.id()));
    credentials.issueCredentials(settings.id(), OfficeDirectory.getTlsDirectory(directory));
    return importRetirements(writeDirectory(login), template);
  }

  private static OfficeDirectory importRetirements(
      OfficeDirectory office, @Nullable SchemaTemplate template) {
    if (template != null && template.retirements() != null) {
      new MembershipFiles(office.getPath()).importRows(template.retirements());
    }
    return office;
  }

  /** Replaces the credentials and files of an office whose database is intact. */
  public OfficeDirectory replaceCredentials(
      CredentialSource credentials, @Nullable SchemaTemplate template)
      throws IOException, SQLException {
    checkDirectory(directory, settings.name());
    Database login;
    try (Connection connection = getDatabase().connect()) {
      if (LocalState.readOfficeId(connection) != settings.id()) {
        throw new IllegalArgumentException(
            "--keep-database was passed, but the database is not that of '%s'"
                .formatted(settings.name()));
      }
      login = findWorkingLogin(connection);
      if (login == null
          && !storesSuperuser
          && Sql.queryBoolean(
              connection,
              "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = ? AND usename = ? AND usename <> session_user)",
              Database.AGENT_APPLICATION_NAME,
              new OfficeRoles(connection).getName("agent"))) {
        throw new IllegalStateException(
            "an agent is running on this database, and a new password would lock it out; stop it first");
      }
    }
    credentials.issueCredentials(settings.id(), OfficeDirectory.getTlsDirectory(directory));
    OfficeDirectory office =
        importRetirements(
            writeDirectory(login == null ? createInstaller().renewLogin() : login), template);
    try (Connection connection = getDatabase().connect()) {
      // Format 4 has all that these need.
      if (Sql.hasRelation(connection, "rowship.current_disk")) {
        LocationGuard.suspendTokensAfterJoin(connection);
        LocationGuard.acceptCopy(office, connection);
      }
    }
    return office;
  }

  /** Returns the agent's stored login unless it needs renewal. A running agent goes on using it. */
  private @Nullable Database findWorkingLogin(Connection superuser)
      throws IOException, SQLException {
    OfficeRoles roles = new OfficeRoles(superuser);
    if (storesSuperuser || !OfficeDirectory.exists(directory) || !roles.isOwnedByAgent()) {
      return null;
    }
    Database login = OfficeDirectory.open(directory).getDatabase();
    String identity =
        "SELECT concat(extract(epoch FROM pg_postmaster_start_time()), current_database())";
    try (Connection connection = login.connect()) {
      return Sql.queryBoolean(connection, "SELECT session_user = ?", roles.getName("agent"))
              && Sql.queryString(connection, identity).equals(Sql.queryString(superuser, identity))
          ? login
          : null;
    } catch (SQLException e) {
      return null;
    }
  }

  private OfficeDirectory writeDirectory(Database login) throws IOException {
    if (OfficeDirectory.exists(directory)) {
      FormerDatabases.recordLogin(OfficeDirectory.open(directory));
    }
    return OfficeDirectory.write(directory, settings.withDatabaseUrl(login.getUrl()), network);
  }

  public static void requireNoOffice(Path directory) {
    if (OfficeDirectory.exists(directory)) {
      throw new IllegalArgumentException(
          directory + " already holds an office; start it with 'rowship run'");
    }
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
