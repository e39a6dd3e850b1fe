package org.rowship.coordination.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.pki.CertificateAuthority;
import org.rowship.platform.pki.OfficeCredentials;
import org.rowship.testing.CommandResult;
import org.rowship.testing.DependentSteps;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** The only hub replaces the head office, and is later replaced itself. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HubPromotionIT {
  private static final TestCluster cluster =
      PromotionNetwork.createCluster(TestCluster.CHAIN + "depot-2: {id: 4, parent: hub-1}\n");
  private static final PromotionNetwork network = new PromotionNetwork(cluster);

  @RegisterExtension static final DependentSteps steps = new DependentSteps(cluster);

  @BeforeAll
  static void startCluster() throws Exception {
    cluster.start();
    cluster.applyMigration("ALTER TABLE item ADD first_note text").assertSuccess();
    network.incrementPrice("depot-1", 1);
    network.incrementPrice("depot-1", 7);
    cluster.execute("head", "CALL rowship.acquire_token('rate', '{\"id\": 7}', '2 min')");
    cluster.waitUntilConverged();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  @Order(1)
  void refusesBadInputAndARunningHeadOffice() throws Exception {
    cluster
        .runCommand("office", "promote", "--office", "hub-1")
        .assertFailure("pass --old-head-destroyed");
    network.promote("head").assertFailure("this office is the head office");
    network.promote("depot-1").assertFailure("depot-1 is not a child of the head office head");
    network.promote("hub-1", "--without", "hub-9").assertFailure("--without is 'hub-9'");
    Path otherAuthority = cluster.getDirectory().resolve("_other-ca");
    CertificateAuthority.create(otherAuthority);
    network.promote("hub-1", "--ca", otherAuthority.toString()).assertFailure("another authority");
    network.promote("hub-1", "--cancel").assertFailure("no promotion is pending");
    network.promote("hub-1").assertFailure("the agent of head still answers");
    assertThat(cluster.getOffice("hub-1").getDirectory().resolve("promotions.json")).doesNotExist();
  }

  @Test
  @Order(2)
  void hubBecomesTheHeadOffice() throws Exception {
    cluster.kill("head", ProcessKind.AGENT);
    cluster.execute(
        "head", "INSERT INTO item VALUES ('late'); UPDATE rate SET price = 99 WHERE id = 2");
    cluster.getOffice("head").stop();

    assertThat(network.promote("hub-1", "--dry-run").assertSuccess().stdout())
        .startsWith("Would promote hub-1 to head office, and retire head.");
    assertThat(network.readTree("hub-1")).startsWith("head");
    JsonNode result = network.promote("hub-1", "--json").assertSuccess().parseJson();

    assertThat(result.path("retired").toString()).isEqualTo("[\"head\"]");
    assertThat(result.path("has_authority").asBoolean()).isFalse();
    network.incrementPrice("depot-2", 1);
    network.incrementPrice("depot-1", 2);
    network.incrementPrice("hub-1", 3);
    cluster.execute("hub-1", "INSERT INTO rate VALUES (11, 0)");
    network.waitUntilEqual("hub-1", "depot-1", "depot-2");
    assertThat(cluster.queryStrings("depot-1", "SELECT price FROM rate WHERE id <= 3 ORDER BY id"))
        .containsExactly("2", "1", "1");
    assertThat(network.readTree("depot-2"))
        .containsExactly("hub-1", "depot-1<hub-1", "depot-2<hub-1");
    Waits.waitUntilAsserted(() -> cluster.runCommand("status").assertSuccess());
    cluster.runCommand("verify").assertSuccess();
    Path networkFile = cluster.getOffice("depot-1").getDirectory().resolve("network.yaml");
    Waits.waitUntilAsserted(
        () ->
            assertThat(NetworkConfig.read(networkFile).topology().getHead().name())
                .isEqualTo("hub-1"));
  }

  @Test
  @Order(3)
  void migrationsContinueAndInvitationsNeedTheAuthority() throws Exception {
    cluster.applyMigration("ALTER TABLE item ADD second_note text").assertSuccess();
    cluster.waitUntilValue(
        "depot-2", "SELECT max(version) FROM rowship.migration WHERE applied_at IS NOT NULL", 2);
    cluster.runCommand("office", "invite", "depot-2").assertFailure("office promote");
    assertThat(cluster.runCommand("doctor").stdout()).contains("office promote");

    network.promote("hub-1", "--ca", network.getAuthorityBackup()).assertSuccess();

    cluster.runCommand("office", "invite", "depot-2").assertSuccess();
    assertThat(cluster.runCommand("doctor").stdout()).doesNotContain("office promote");
  }

  @Test
  @Order(4)
  void releaseToTheOldHeadOfficeWaitsForTheTokenFenceOfItsAuthor() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.executeAsAdmin(
        "hub-1",
        "INSERT INTO rowship.token_fence (office_id, origin, known_origins, known_starts, known_ends) VALUES (3, 3::bigint << 48, '{}', '{}', '{}')");

    assertThatThrownBy(
            () ->
                cluster.execute("hub-1", "CALL rowship.acquire_token('rate', '{\"id\": 7}', '2s')"))
        .extracting("SQLState")
        .isEqualTo("RS002");

    cluster.start("depot-1", ProcessKind.AGENT);
    network.incrementPrice("hub-1", 7);
  }

  @Test
  @Order(5)
  void restartedOldHeadOfficeStaysSuspendedAndDeliversItsLateEdits() throws Exception {
    cluster.start("head", ProcessKind.DATABASE);
    network.assertWriteRefused("head", 5, "suspended");
    cluster.start("head", ProcessKind.AGENT);

    cluster.waitUntilValue("depot-2", "SELECT name FROM item", "late");
    cluster.waitUntilValue("head", "SELECT rowship.is_retired()", "t");
    network.assertWriteRefused("head", 5, "head is retired");
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM rowship.conflict", 1);
    assertThat(cluster.queryString("depot-1", "SELECT price FROM rate WHERE id = 2"))
        .isEqualTo("1");
    cluster
        .applyMigration("ALTER TABLE item ADD third_note text", "--office", "head")
        .assertFailure("a promotion has retired this office");
    assertThat(cluster.runCommand("status", "--office", "head").stdout()).contains("it is retired");
    Waits.waitUntilAsserted(
        () -> cluster.runCommand("uninstall", "--dry-run", "--office", "head").assertSuccess());
    cluster.getOffice("head").stop();
  }

  @Test
  @Order(6)
  void rebuiltOfficeTakesTheLateEditsAndCanBePromotedAgain() throws Exception {
    cluster.deleteDisk("depot-1");
    cluster.start("depot-1", ProcessKind.BOTH);
    network.waitUntilEqual("hub-1", "depot-1", "depot-2");
    cluster.runCommand("office", "move", "depot-2", "--parent", "depot-1").assertSuccess();
    network.incrementPrice("hub-1", 4);
    network.waitUntilEqual("hub-1", "depot-1", "depot-2");
    cluster.kill("hub-1", ProcessKind.BOTH);

    network.promote("depot-1", "--new-ca").assertSuccess();

    Path invitation = cluster.getDirectory().resolve("_invitation");
    cluster.runCommand("office", "invite", "depot-2", "--output=" + invitation).assertSuccess();
    CommandResult.runRowship(
            "join",
            "--invitation=" + invitation,
            "--keep-database",
            "--directory=" + cluster.getOffice("depot-2").getDirectory(),
            "--database=" + cluster.getOffice("depot-2").getServer().getAdminUrl())
        .assertSuccess();
    assertThat(
            OfficeCredentials.read(cluster.getOffice("depot-2").getDirectory().resolve("tls"))
                .authorityCertificate())
        .isNotEqualTo(
            CertificateAuthority.open(Path.of(network.getAuthorityBackup())).getCertificate());
    network.incrementPrice("depot-2", 4);
    network.incrementPrice("depot-2", 6);
    network.waitUntilEqual("depot-1", "depot-2");
    assertThat(network.readTree("depot-2")).containsExactly("depot-1", "depot-2<depot-1");
    assertThat(cluster.queryString("depot-1", "SELECT price FROM rate WHERE id = 4"))
        .isEqualTo("2");
  }
}
