package org.rowship.app.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rowship.app.setup.DumpRestorer;
import org.rowship.app.setup.OfficeSetup;
import org.rowship.coordination.enrolment.EnrolmentService;
import org.rowship.coordination.enrolment.Invitation;
import org.rowship.coordination.enrolment.Invitee;
import org.rowship.coordination.enrolment.SchemaTemplate;
import org.rowship.coordination.membership.MembershipFiles;
import org.rowship.coordination.migration.SchemaBaseline;
import org.rowship.core.topology.Office;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.pki.CertificateAuthority;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rowship join}. */
@Command(
    name = "join",
    description = {
      "Adds or rebuilds an office. It creates a missing database, with the roles and the schema.",
      "Tables that exist must match the network's, and be empty unless you pass --adopt.",
      "An office joins by invitation. The head office is rebuilt from the backup of its 'ca'."
    },
    footer = {
      "  rowship join --invitation depot-1.invitation",
      "  rowship join --config network.yaml --office head --ca /mnt/backup/ca"
    })
final class JoinCommand implements Callable<Integer> {
  @Mixin private SetupOptions setup;

  @Option(
      names = "--invitation",
      paramLabel = "FILE",
      description = "The output of 'rowship office invite', or - for standard input.")
  private @Nullable String invitationFile;

  @Option(
      names = "--keep-database",
      description =
          "Replaces only the certificate and files of an office whose database is intact.")
  private boolean keepsDatabase;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Without an invitation: the network file.")
  private @Nullable Path configFile;

  @Option(
      names = "--office",
      paramLabel = "NAME",
      description = "Without an invitation: this office.")
  private @Nullable String officeName;

  @Option(
      names = "--ca",
      paramLabel = "DIR",
      description = "Without an invitation: the head office's directory 'ca', or its backup.")
  private @Nullable Path authorityDirectory;

  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description = "The output of 'rowship schema export', if no head office can send the schema.")
  private @Nullable Path schemaFile;

  @Option(
      names = "--new-ca",
      description =
          "Replaces the head office's lost authority. All other offices must enrol again.")
  private boolean createsAuthority;

  @Option(
      names = "--adopt",
      description = "Sets the rows in the tables aside, for 'rowship office adopt' to publish.")
  private boolean adoptsRows;

  @Option(
      names = "--schema-version",
      paramLabel = "initial|current",
      description = "Whether the existing tables have none or all of the network's migrations.")
  private @Nullable SchemaBaseline baseline;

  @Option(
      names = "--wait",
      description = "Fetches the first copy of the rows, with a progress bar.")
  private boolean waitsForCopy;

  @Override
  public Integer call()
      throws IOException, SQLException, GeneralSecurityException, InterruptedException {
    if (adoptsRows && keepsDatabase) {
      throw new IllegalArgumentException("pass only one of --adopt and --keep-database");
    }
    OfficeDirectory office;
    if (invitationFile != null
        && configFile == null
        && officeName == null
        && authorityDirectory == null
        && !createsAuthority) {
      office = joinByInvitation(readInvitation(invitationFile));
    } else if (invitationFile == null
        && configFile != null
        && officeName != null
        && (authorityDirectory == null) == createsAuthority) {
      office = joinByAuthority(NetworkConfig.read(configFile), officeName);
    } else {
      throw new IllegalArgumentException(
          "pass either --invitation, or --config and --office with one of --ca and --new-ca");
    }
    if (waitsForCopy) {
      new FirstCopyProgress(office, System.err).waitForFirstCopy();
    }
    System.out.printf(
        "%s the office %s. Start its agent: rowship run --directory %s%n",
        keepsDatabase ? "Enrolled" : "Created", office.getSettings().name(), office.getPath());
    if (adoptsRows) {
      System.out.println(
          "Its rows are set aside. Compare them with the network's: rowship office adopt --dry-run");
    }
    return 0;
  }

  private static Invitation readInvitation(String file) throws IOException {
    if (file.startsWith(Invitation.PREFIX)) {
      throw new IllegalArgumentException(
          "--invitation takes a file name or -, because other users can read arguments");
    }
    try (InputStream input = file.equals("-") ? System.in : Files.newInputStream(Path.of(file))) {
      return Invitation.parseText(input.readNBytes(Invitation.MAX_TEXT_BYTES + 1));
    }
  }

  private OfficeDirectory joinByInvitation(Invitation invitation)
      throws IOException, SQLException, GeneralSecurityException, InterruptedException {
    Path tlsDirectory = OfficeDirectory.getTlsDirectory(setup.getDirectory());
    OfficeSetup.checkDirectory(setup.getDirectory(), invitation.officeName());
    Invitee.Result result = Invitee.redeemInvitation(invitation, tlsDirectory, false);
    OfficeSetup target = createSetup(result.network(), invitation.officeName());
    SchemaTemplate schema = result.schema();
    if (schemaFile == null
        && !keepsDatabase
        && DumpRestorer.isDumpNeeded(target.getDatabase(), schema)) {
      schema = Invitee.redeemInvitation(invitation, tlsDirectory, true).schema();
    }
    OfficeDirectory office =
        joinNetwork(target, schema, (officeId, directory) -> result.credentials().write(directory));
    Invitee.deletePendingKey(tlsDirectory);
    return office;
  }

  private OfficeDirectory joinByAuthority(NetworkConfig network, String name)
      throws IOException, SQLException, InterruptedException {
    boolean isHead = network.getOffice(name).parentId() == Office.NONE;
    if (createsAuthority && !isHead) {
      throw new IllegalArgumentException(
          "--new-ca is for the head office, but " + name + " has a parent");
    }
    CertificateAuthority authority =
        authorityDirectory == null
            ? CertificateAuthority.generate()
            : CertificateAuthority.open(authorityDirectory);
    return joinNetwork(
        createSetup(network, name),
        null,
        (officeId, tlsDirectory) -> {
          if (isHead) {
            authority.write(EnrolmentService.getAuthorityDirectory(setup.getDirectory()));
          }
          authority.issueCredentials(
              officeId,
              new MembershipFiles(setup.getDirectory()).getNextGeneration(officeId, Instant.now()),
              tlsDirectory);
        });
  }

  private OfficeSetup createSetup(NetworkConfig network, String name) throws IOException {
    return setup.createSetup(network, network.getOffice(name), System.out);
  }

  private OfficeDirectory joinNetwork(
      OfficeSetup target,
      @Nullable SchemaTemplate sentSchema,
      OfficeSetup.CredentialSource credentials)
      throws IOException, SQLException, InterruptedException {
    SchemaTemplate schema =
        schemaFile == null
            ? sentSchema
            : Json.decode(Files.readAllBytes(schemaFile), SchemaTemplate.class);
    setup.prepareServer(DumpRestorer.findReachableDatabase(target.getDatabase()), System.out);
    return keepsDatabase
        ? target.replaceCredentials(credentials, schema)
        : target.joinNetwork(credentials, schema, baseline, adoptsRows);
  }
}
