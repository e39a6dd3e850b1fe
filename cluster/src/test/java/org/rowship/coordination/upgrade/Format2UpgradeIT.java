package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.cluster.ProcessKind.AGENT;
import static org.rowship.cluster.ProcessKind.BOTH;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.coordination.membership.LiveTraffic;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.DependentSteps;
import org.rowship.testing.ReleasedBuild;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Upgrades a network of release 0.2.0 office by office. Each test continues the previous one. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class Format2UpgradeIT {
  private static final String REFUSAL = "has a release before 0.3.0";
  private static final String UPGRADE_PATH =
      "install Rowship 0.5.0 there and run 'rowship upgrade'";

  private static final TestCluster cluster = UpgradeSteps.createCluster();

  @RegisterExtension static final DependentSteps steps = new DependentSteps(cluster);

  private static Path dump;

  @BeforeAll
  static void storeEverythingWithReleasedBuild() throws Exception {
    cluster.startReleased(ReleasedVersion.FORMAT_2);
    dump = UpgradeSteps.storeHistory(cluster);
  }

  @AfterAll
  static void destroyCluster() throws IOException {
    cluster.close();
  }

  @Test
  @Order(1)
  void offlineOfficeOpensAllThatItStored() throws Exception {
    // A cut link would deliver the bytes that it holds once it is healed.
    cluster.kill("hub-1", AGENT);
    UpgradeSteps.upgradeOfflineDepot(cluster);
    cluster.execute("depot-1", "UPDATE rate SET price = 1; INSERT INTO rate VALUES ('deleted', 1)");
  }

  @Test
  @Order(2)
  void releasedParentIsRefused() throws Exception {
    cluster.runReleasedCommand("cluster", "start", "hub-1").assertSuccess();
    for (String office : List.of("hub-1", "depot-1")) {
      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.readAgentLog(office))
                  .contains("office 2 " + REFUSAL, UPGRADE_PATH));
    }
    assertThat(cluster.runCommand("status", "--office", "depot-1").stdout())
        .contains("hub-1: it " + REFUSAL, UPGRADE_PATH);
    assertThat(cluster.runCommand("doctor", "--office", "depot-1").stdout())
        .contains("head has 0.2.0, hub-1 has 0.2.0", UPGRADE_PATH);
    assertThat(
            cluster.queryStrings(
                "hub-1", "SELECT id FROM item WHERE name IN ('unshipped', 'outbox')"))
        .isEmpty();
    cluster.runReleasedCommand(listInviteArguments(8)).assertSuccess();
    CommandResult.runRowship(listJoinArguments(8))
        .assertFailure("the parent or the head office " + REFUSAL);
    cluster.runReleasedCommand("office", "retire", "added8").assertSuccess();
  }

  @Test
  @Order(3)
  void officeBehindAHubOfFormat3FailsVerifyAndWait() throws Exception {
    cluster.kill("hub-1", AGENT);
    ReleasedBuild.runRowship(
            ReleasedVersion.FORMAT_3,
            List.of("cluster", "start", "hub-1", "--directory=" + cluster.getDirectory()))
        .assertSuccess();
    cluster.waitUntilValue(
        "head",
        "SELECT string_agg(name, ' ' ORDER BY id) FROM item WHERE id IN (101, 102)",
        "unshipped outbox");
    assertThat(
            cluster
                .runCommand("verify", "--office", "depot-1")
                .assertFailure("Differing rows: 0. Offices not compared: head.")
                .stdout())
        .contains("head was not compared: it " + REFUSAL);
    cluster
        .runCommand("wait", "--office", "depot-1", "--timeout", "5s")
        .assertFailure("head " + REFUSAL);
  }

  @Test
  @Order(4)
  void interruptedUpgradeContinuesWhileApplicationsWrite() throws Exception {
    UpgradeSteps.upgradeHeadInTwoAttempts(cluster);
  }

  @Test
  @Order(5)
  void releasedOfficeCannotJoin() throws Exception {
    cluster.runCommand(listInviteArguments(9)).assertSuccess();
    ReleasedBuild.runRowship(ReleasedVersion.FORMAT_2, List.of(listJoinArguments(9)))
        .assertFailure("the invited office or its parent " + REFUSAL);
    cluster.runCommand("office", "retire", "added9").assertSuccess();
  }

  @Test
  @Order(6)
  void storedTokensAndMergeFunctionsWork() throws Exception {
    cluster.upgradeOffice("hub-1");
    cluster.waitUntilValue("head", "SELECT rowship.get_outdated_offices()", "{}");
    UpgradeSteps.useTokensMergesAndMigrations(cluster);
    for (String command : List.of("wait", "verify")) {
      cluster.runCommand(command, "--timeout", "100s").assertSuccess();
    }
    cluster.assertCopiesEqual();
  }

  @Test
  @Order(7)
  void upgradedSchemaEqualsAFreshOne() throws Exception {
    for (String view : UpgradeSteps.VIEWS) {
      cluster.execute("depot-1", "DROP VIEW own_" + view);
    }
    cluster.waitUntilConverged();
    Path upgradedSchema = SchemaDump.dumpSchema(cluster, "depot-1");
    cluster.deleteDisk("depot-1");
    cluster.start("depot-1", BOTH);
    cluster.waitUntilValue("depot-1", "SELECT has_rows::text FROM rowship.local_state", true);
    cluster.waitUntilConverged();
    assertThat(upgradedSchema).hasSameTextualContentAs(SchemaDump.dumpSchema(cluster, "depot-1"));
  }

  @Test
  @Order(8)
  void restoredDumpIsUpgraded() throws Exception {
    UpgradeSteps.restoreAndUpgradeDepot(cluster, dump);
  }

  @Test
  @Order(9)
  void upgradeThatTheReleasedBuildLeftUnfinishedContinues() throws Exception {
    try (TestCluster office = LiveTraffic.createCluster("head: {id: 1}", 3).startReleased()) {
      office.execute("head", "DELETE FROM item WHERE id = 1");
      office.kill("head", AGENT);
      try (Connection reader = office.connect("head")) {
        Sql.execute(reader, "BEGIN; LOCK item IN ACCESS SHARE MODE");
        ReleasedBuild.runRowship(
                ReleasedVersion.FORMAT_2,
                List.of("cluster", "start", "head", "--directory=" + office.getDirectory()))
            .assertSuccess();
        office.waitUntilValue("head", "SELECT format_version FROM rowship.local_state", 2);
        office.kill("head", AGENT);
        office.execute("head", "DELETE FROM item WHERE id = 2");
      }
      office.upgradeOffice("head");
      office.execute("head", "INSERT INTO item (id) VALUES (1), (2)");
      assertThat(office.queryStrings("head", "SELECT _version FROM item ORDER BY id"))
          .as("versions that continue from tombstones")
          .containsExactly("3", "3", "1");
    }
  }

  private static String[] listInviteArguments(int id) {
    return new String[] {
      "office",
      "invite",
      "added" + id,
      "--id=" + id,
      "--parent=head",
      "--output=" + cluster.getDirectory().resolve("_invitation-" + id)
    };
  }

  /** The refusal precedes the use of the database, which does not exist. */
  private static String[] listJoinArguments(int id) throws IOException {
    return new String[] {
      "join",
      "--invitation=" + cluster.getDirectory().resolve("_invitation-" + id),
      "--database="
          + cluster
              .getOffice("head")
              .getServer()
              .getAdminUrl()
              .replaceFirst("/\\w+$", "/added" + id),
      "--directory=" + cluster.getDirectory().resolve("_added" + id)
    };
  }
}
