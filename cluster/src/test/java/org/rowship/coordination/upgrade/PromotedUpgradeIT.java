package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.cluster.ProcessKind.AGENT;

import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.coordination.membership.LiveTraffic;
import org.rowship.platform.database.Sql;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;

/** Upgrades a network in which release 0.4.0 has replaced the head office, parents first. */
class PromotedUpgradeIT {
  @Test
  void keepsThePromotionTokensAndLateEdits() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                TestCluster.CHAIN,
                LiveTraffic.TABLES + "\nrate: {token: true}",
                LiveTraffic.SCHEMA + "; CREATE TABLE rate (id int PRIMARY KEY, price int)")
            .withSeed("INSERT INTO rate VALUES (1, 0), (2, 0)")
            .startReleased(ReleasedVersion.FORMAT_4)) {
      incrementPrice(cluster, "depot-1", 1);
      cluster.runReleasedCommand("wait").assertSuccess();
      cluster.kill("head", AGENT);
      cluster.execute("head", "INSERT INTO item VALUES (1, 'late')");
      cluster.getOffice("head").stop();
      cluster
          .runReleasedCommand("office", "promote", "--office", "hub-1", "--old-head-destroyed")
          .assertSuccess();

      try (LiveTraffic traffic = new LiveTraffic(cluster, "hub-1", "depot-1")) {
        cluster.upgradeOffice("hub-1");
        incrementPrice(cluster, "hub-1", 1);
        incrementPrice(cluster, "depot-1", 2);
        cluster.runReleasedCommand("cluster", "start", "head").assertSuccess();
        cluster.waitUntilValue("depot-1", "SELECT name FROM item", "late");
        cluster.waitUntilValue("head", "SELECT rowship.is_retired()", "t");
        cluster.getOffice("head").stop();
        cluster.upgradeOffice("depot-1");
        traffic.assertDelivered(List.of("hub-1", "depot-1"));
      }

      cluster.waitUntilValue("hub-1", "SELECT rowship.get_outdated_offices()", "{}");
      incrementPrice(cluster, "hub-1", 2);
      cluster.applyMigration("ALTER TABLE item ADD note text").assertSuccess();
      cluster.runCommand("wait").assertSuccess();
      cluster.assertCopiesEqual(List.of("hub-1", "depot-1"), List.of("item", "traffic", "rate"));
      assertThat(cluster.queryStrings("depot-1", "SELECT price FROM rate"))
          .containsExactly("2", "2");
    }
  }

  private static void incrementPrice(TestCluster cluster, String office, int id) throws Exception {
    try (Connection session = cluster.connect(office)) {
      Sql.execute(session, "CALL rowship.acquire_token('rate', '{\"id\": " + id + "}', '100s')");
      Sql.update(session, "UPDATE rate SET price = price + 1 WHERE id = ?", id);
    }
  }
}
