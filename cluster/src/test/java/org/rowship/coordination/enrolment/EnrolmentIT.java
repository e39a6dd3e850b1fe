package org.rowship.coordination.enrolment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.testing.CommandResult.runRowship;
import static org.rowship.testing.Waits.waitUntilAsserted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.PortRange;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.pki.CertificateAuthority;
import org.rowship.platform.pki.OfficeCredentials;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

class EnrolmentIT {
  private static final String SCHEMA = "CREATE TABLE item (id int PRIMARY KEY)";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(TestCluster.CHAIN, "item: {}", SCHEMA)
          .withSeed("INSERT INTO item VALUES (1)");

  @TempDir Path directory;

  private String inviteOffice(String issuer, String... arguments) {
    String file = directory.resolve("invitation").toString();
    String[] command =
        Stream.concat(
                Stream.of("office", "invite", "--office", issuer, "--output", file),
                Stream.of(arguments))
            .toArray(String[]::new);
    waitUntilAsserted(() -> cluster.runCommand(command).assertSuccess());
    return file;
  }

  private static Path getTlsDirectory(String office) {
    return OfficeDirectory.getTlsDirectory(cluster.getOffice(office).getDirectory());
  }

  private static void restartAgent(String office) throws IOException {
    cluster.kill(office, ProcessKind.AGENT);
    cluster.start(office, ProcessKind.AGENT);
  }

  @Test
  void addsANewOfficeWithASingleUseInvitation() throws Exception {
    cluster.executeAsAdmin("depot-1", "CREATE DATABASE added");
    String url =
        cluster
            .getOffice("depot-1")
            .getServer()
            .getAdminUrl()
            .replaceFirst("/\\w+(\\?|$)", "/added$1");
    String invitation = inviteOffice("hub-1", "depot-9", "--id", "9", "--parent", "hub-1");
    Path officePath = directory.resolve("depot-9");
    String[] join = {
      "join",
      "--invitation",
      invitation,
      "--directory",
      officePath.toString(),
      "--database",
      url,
      "--admin-listen",
      "127.0.0.1:" + PortRange.reservePorts(1)
    };
    try (Connection connection = new Database(url).connectWithDefaults()) {
      Sql.execute(connection, "CREATE TABLE item (id bigint PRIMARY KEY)");
      runRowship(join).assertFailure("item").assertFailure("differs");
      Sql.execute(connection, "DROP TABLE item; " + SCHEMA);
      runRowship(join).assertSuccess();
      runRowship(
              "join",
              "--invitation",
              invitation,
              "--directory",
              directory.resolve("second").toString())
          .assertFailure("already been used");
      try (Stream<Path> files = Files.walk(officePath)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
              .as("%s", file)
              .isEqualTo("rw-------");
        }
      }

      Process agent = CommandResult.startAgent(officePath, directory.resolve("agent.log"));
      try {
        waitUntilAsserted(
            () ->
                assertThat(Sql.query(connection, "TABLE item", row -> row.getInt(1))).contains(1));
        Sql.execute(connection, "INSERT INTO item VALUES (9)");
        cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id = 9", 1);

        cluster.executeAsAdmin("head", "UPDATE rowship.office SET retired = true WHERE id = 9");
        waitUntilAsserted(
            () -> assertThat(cluster.readAgentLog("hub-1")).contains("depot-9 is retired"));
        cluster.runCommand("office", "invite", "depot-9").assertFailure("depot-9 is retired");
      } finally {
        agent.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void refusesInvalidInvitationRequests() throws Exception {
    inviteOffice("hub-1", "depot-1");
    cluster
        .runCommand("office", "invite", "hub-1", "--office", "hub-1")
        .assertFailure("only the head office or the parent head");
    cluster.runCommand("office", "invite", "head").assertFailure("rowship join --ca");
    cluster.runCommand("office", "invite", "depot-7").assertFailure("pass --id and --parent");
    cluster
        .runCommand("office", "invite", "depot-7", "--id", "3", "--parent", "head")
        .assertFailure("belongs to depot-1");
    cluster
        .runCommand("office", "invite", "../x", "--id", "7", "--parent", "head")
        .assertFailure("office name");
    cluster
        .runCommand("office", "invite", "depot-1", "--parent", "head")
        .assertFailure("changes none");
    cluster
        .runCommand("office", "invite", "depot-1", "--expires-in", "31d")
        .assertFailure("--expires-in");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.office WHERE id = 7"))
        .isZero();
  }

  @Test
  void admitsAndRenewsTheCertificateOfAnOfficeThatWasOfflineForAYear() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    OfficeCredentials original = OfficeCredentials.read(getTlsDirectory("depot-1"));
    CertificateAuthority authority =
        CertificateAuthority.open(
            EnrolmentService.getAuthorityDirectory(cluster.getOffice("head").getDirectory()));
    var aged =
        authority.certifyKey(
            3,
            original.certificate().getPublicKey(),
            original.getOfficeKey().generation(),
            Instant.now().minus(Duration.ofDays(365)));
    new OfficeCredentials(original.privateKey(), aged, original.authorityCertificate())
        .write(getTlsDirectory("depot-1"));
    Path keyFile = getTlsDirectory("depot-1").resolve(OfficeCredentials.KEY_FILE);
    Map<String, Object> keyFileIdentity = Files.readAttributes(keyFile, "unix:ino,ctime");
    cluster.start("depot-1", ProcessKind.AGENT);

    waitUntilAsserted(
        () ->
            assertThat(
                    OfficeCredentials.read(getTlsDirectory("depot-1"))
                        .certificate()
                        .getNotAfter()
                        .toInstant())
                .isAfter(Instant.now().plus(Duration.ofDays(700))));
    assertThat(Files.readAttributes(keyFile, "unix:ino,ctime")).isEqualTo(keyFileIdentity);
    restartAgent("hub-1");
    cluster.execute("depot-1", "INSERT INTO item VALUES (2)");
    cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id = 2", 1);
  }

  @Test
  void headOfficeRenewsACertificateThatItIssuedUnderAWrongClock() throws Exception {
    cluster.kill("head", ProcessKind.AGENT);
    OfficeCredentials original = OfficeCredentials.read(getTlsDirectory("head"));
    var early =
        CertificateAuthority.open(
                EnrolmentService.getAuthorityDirectory(cluster.getOffice("head").getDirectory()))
            .certifyKey(
                1,
                original.certificate().getPublicKey(),
                original.getOfficeKey().generation(),
                Instant.now().plus(Duration.ofDays(400)));
    new OfficeCredentials(original.privateKey(), early, original.authorityCertificate())
        .write(getTlsDirectory("head"));
    cluster.start("head", ProcessKind.AGENT);

    cluster.execute("depot-1", "INSERT INTO item VALUES (400)");
    cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id = 400", 1);
  }

  @Test
  void runningHeadOfficeRenewsACertificateThatHasBecomeDue() throws Exception {
    // The agent's first check finds nothing to renew.
    Thread.sleep(CertificateRenewer.CHECK_INTERVAL.multipliedBy(2).toMillis());
    OfficeCredentials original = OfficeCredentials.read(getTlsDirectory("head"));
    var old =
        CertificateAuthority.open(
                EnrolmentService.getAuthorityDirectory(cluster.getOffice("head").getDirectory()))
            .certifyKey(
                1,
                original.certificate().getPublicKey(),
                original.getOfficeKey().generation(),
                Instant.now().minus(Duration.ofDays(100)));
    new OfficeCredentials(original.privateKey(), old, original.authorityCertificate())
        .write(getTlsDirectory("head"));
    Waits.waitUntilAsserted(
        () ->
            assertThat(OfficeCredentials.read(getTlsDirectory("head")).certificate().getNotAfter())
                .isAfter(old.getNotAfter()));
  }

  @Test
  void replacesALostAuthorityWithoutLosingEdits() throws Exception {
    Path head = cluster.getOffice("head").getDirectory();
    byte[] oldKey = Files.readAllBytes(head.resolve("ca/ca.key"));
    String oldLogin = OfficeDirectory.open(head).getDatabase().getUrl();
    Files.delete(head.resolve("ca/ca.key"));
    runRowship(
            "join",
            "--config",
            head.resolve("network.yaml").toString(),
            "--office",
            "head",
            "--new-ca",
            "--keep-database",
            "--database=" + cluster.getOffice("head").getServer().getAdminUrl(),
            "--directory",
            head.toString())
        .assertSuccess();
    assertThat(Files.readAllBytes(head.resolve("ca/ca.key"))).isNotEqualTo(oldKey);
    assertThat(OfficeDirectory.open(head).getDatabase().getUrl())
        .as("the login that the running agent uses")
        .isEqualTo(oldLogin);
    restartAgent("head");
    cluster.execute("depot-1", "INSERT INTO item VALUES (3)");
    waitUntilAsserted(() -> assertThat(cluster.readAgentLog("hub-1")).contains("TLS failure"));

    for (String office : List.of("hub-1", "depot-1")) {
      String invitation = inviteOffice("head", office);
      String officePath = cluster.getOffice(office).getDirectory().toString();
      waitUntilAsserted(
          () ->
              runRowship(
                      "join",
                      "--invitation",
                      invitation,
                      "--keep-database",
                      "--directory",
                      officePath)
                  .assertSuccess());
      restartAgent(office);
    }
    cluster.execute("depot-1", "INSERT INTO item VALUES (4)");
    cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id IN (3, 4)", 2);
  }
}
