package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.cluster.ProcessKind.DATABASE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.coordination.membership.Backups;
import org.rowship.coordination.membership.LiveTraffic;
import org.rowship.testing.DependentSteps;
import org.rowship.testing.ReleasedBuild;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;

/**
 * Upgrades a network of release 0.4.0 office by office, the hub last. Each upgraded office takes
 * its links for thin. Each test continues the previous one.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class Format4UpgradeIT {
  private static final TestCluster cluster = UpgradeSteps.createCluster().withForcedThinLinks();

  @RegisterExtension static final DependentSteps steps = new DependentSteps(cluster);

  private static Path dump;
  private static Path baseBackup;

  @BeforeAll
  static void storeEverythingWithReleasedBuild() throws Exception {
    cluster.startReleased(ReleasedVersion.FORMAT_4);
    dump = UpgradeSteps.storeHistory(cluster);
    baseBackup = new Backups(cluster, "hub-1").createBaseBackup();
  }

  @AfterAll
  static void destroyCluster() throws IOException {
    cluster.close();
  }

  @Test
  @Order(1)
  void offlineOfficeOpensAllThatItStored() throws Exception {
    cluster.cutLink("depot-1");
    // The blocks of key changes have the trailer of format 4.
    cluster.execute("depot-1", "UPDATE item SET id = 1110 WHERE id = 110");
    cluster.execute("head", "UPDATE item SET id = 1111 WHERE id = 111");
    UpgradeSteps.upgradeOfflineDepot(cluster);
    cluster.execute("depot-1", "UPDATE rate SET price = 1; INSERT INTO rate VALUES ('deleted', 1)");
    cluster.healLink("depot-1");
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(
          office,
          "SELECT string_agg(name, ', ' ORDER BY id) FROM item WHERE id IN (101, 102, 110, 111, 1110, 1111)",
          "unshipped, outbox, seed 110, seed 111");
    }
  }

  /** A block has masks alone, masks and kinds, or is one of many in a chunked payload. */
  @Test
  @Order(2)
  void releasedOfficesReadBlocksWithColumnMasks() throws Exception {
    cluster.execute("depot-1", "UPDATE item SET priority = 1 WHERE id = 120");
    cluster.waitUntilValue("head", "SELECT priority FROM item WHERE id = 120", 1);
    cluster.execute(
        "depot-1",
        "UPDATE item SET priority = 2 WHERE id = 121; UPDATE item SET id = 1122 WHERE id = 122");
    cluster.waitUntilValue("head", "SELECT sum(priority) FROM item WHERE id IN (121, 1122)", 9);
    cluster.execute(
        "depot-1",
        "INSERT INTO item (id, name, priority) SELECT n, n || repeat(md5(n::text), 8), 0 FROM generate_series(10001, 30000) n");
    cluster.execute("depot-1", "UPDATE item SET priority = 1 WHERE id > 10000");
    cluster.waitUntilValue("head", "SELECT sum(priority) FROM item WHERE id > 10000", 20_000);
    cluster.execute("depot-1", "DELETE FROM item WHERE id > 10000");
  }

  @Test
  @Order(3)
  void interruptedUpgradeContinuesWhileApplicationsWrite() throws Exception {
    UpgradeSteps.upgradeHeadInTwoAttempts(cluster);
  }

  @Test
  @Order(4)
  void tokensMergesAndMigrationsWorkBesideAReleasedHub() throws Exception {
    cluster.waitUntilValue("head", "SELECT rowship.get_outdated_offices()", "{hub-1}");
    UpgradeSteps.useTokensMergesAndMigrations(cluster);
    for (String command : List.of("wait", "verify")) {
      cluster.runCommand(command, "--timeout", "100s").assertSuccess();
      cluster.runReleasedCommand(command, "--office", "hub-1", "--timeout", "100s").assertSuccess();
    }
    cluster.assertCopiesEqual();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.readAgentLog(office)).doesNotContain("unknown message", "Malformed");
      assertThat(
              cluster.queryLong(
                  office, "SELECT count(*) FROM rowship.conflict WHERE state = 'open'"))
          .isEqualTo(3);
    }
  }

  @Test
  @Order(5)
  void baseBackupOfTheReleasedHubIsUpgraded() throws Exception {
    try (LiveTraffic traffic = new LiveTraffic(cluster, "head", "hub-1", "depot-1")) {
      cluster.upgradeOffice("hub-1");
      traffic.assertDelivered();
    }
    cluster.waitUntilConverged();
    new Backups(cluster, "hub-1").restoreBaseBackup(baseBackup);
    cluster.start("hub-1", DATABASE);
    cluster.execute("hub-1", "UPDATE item SET name = 'base backup' WHERE id = 107");
    cluster.upgradeOffice("hub-1");
    cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 107", "base backup");
  }

  @Test
  @Order(6)
  void upgradedSchemaEqualsAFreshOne() throws Exception {
    UpgradeSteps.assertSchemaEqualsAFreshOne(cluster, "hub-1");
  }

  @Test
  @Order(7)
  void restoredDumpIsUpgraded() throws Exception {
    UpgradeSteps.restoreAndUpgradeDepot(cluster, dump);
  }

  /** The refusal precedes the use of the database, which does not exist. */
  @Test
  @Order(8)
  void upgradedParentRefusesAJoinOfTheReleasedBuild() throws Exception {
    Path invitation = cluster.getDirectory().resolve("_invitation");
    cluster
        .runCommand(
            "office", "invite", "added", "--id=9", "--parent=head", "--output=" + invitation)
        .assertSuccess();
    ReleasedBuild.runRowship(
            ReleasedVersion.FORMAT_4,
            List.of(
                "join",
                "--invitation=" + invitation,
                "--database=" + cluster.getOffice("head").getServer().getAdminUrl() + "_added",
                "--directory=" + cluster.getDirectory().resolve("_added")))
        .assertFailure("the invited office has an earlier release than its parent");
  }
}
