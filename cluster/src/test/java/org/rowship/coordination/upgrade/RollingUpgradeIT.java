package org.rowship.coordination.upgrade;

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
import org.rowship.coordination.membership.LiveTraffic;
import org.rowship.testing.DependentSteps;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;

/** Upgrades a network of release 0.3.0 office by office. Each test continues the previous one. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RollingUpgradeIT {

  private static final TestCluster cluster = UpgradeSteps.createCluster();

  @RegisterExtension static final DependentSteps steps = new DependentSteps(cluster);

  private static Path dump;

  @BeforeAll
  static void storeEverythingWithReleasedBuild() throws Exception {
    cluster.startReleased(ReleasedVersion.FORMAT_3);
    dump = UpgradeSteps.storeHistory(cluster);
  }

  @AfterAll
  static void destroyCluster() throws IOException {
    cluster.close();
  }

  @Test
  @Order(1)
  void offlineOfficeOpensAllThatItStored() throws Exception {
    cluster.cutLink("depot-1");
    UpgradeSteps.upgradeOfflineDepot(cluster);
    cluster.execute("depot-1", "UPDATE rate SET price = 1; INSERT INTO rate VALUES ('deleted', 1)");
    // Its block has a frame of change kinds, which format 3 must skip.
    cluster.execute("depot-1", "UPDATE event SET day = 20 WHERE day = 2");
    cluster.healLink("depot-1");
    cluster.waitUntilValue(
        "head",
        "SELECT string_agg(name, ' ' ORDER BY id) FROM item WHERE id IN (101, 102)",
        "unshipped outbox");
    cluster.waitUntilValue("head", "SELECT sum(day) FROM event", 32);
  }

  @Test
  @Order(2)
  void interruptedUpgradeContinuesWhileApplicationsWrite() throws Exception {
    UpgradeSteps.upgradeHeadInTwoAttempts(cluster);
  }

  @Test
  @Order(3)
  void tokensMergesAndMigrationsWorkBesideAReleasedHub() throws Exception {
    cluster.waitUntilValue("head", "SELECT rowship.get_outdated_offices()", "{hub-1}");
    UpgradeSteps.useTokensMergesAndMigrations(cluster);
    for (String command : List.of("wait", "verify")) {
      cluster.runCommand(command, "--timeout", "100s").assertSuccess();
      cluster.runReleasedCommand(command, "--office", "hub-1", "--timeout", "100s").assertSuccess();
    }
    cluster.assertCopiesEqual();
  }

  @Test
  @Order(4)
  void upgradedSchemaEqualsAFreshOne() throws Exception {
    try (LiveTraffic traffic = new LiveTraffic(cluster, "head", "hub-1", "depot-1")) {
      cluster.upgradeOffice("hub-1");
      traffic.assertDelivered();
    }
    UpgradeSteps.assertSchemaEqualsAFreshOne(cluster, "hub-1");
  }

  @Test
  @Order(5)
  void restoredDumpIsUpgraded() throws Exception {
    UpgradeSteps.restoreAndUpgradeDepot(cluster, dump);
  }
}
