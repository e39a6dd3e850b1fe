package org.rowship.replication.constraint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.testing.Waits.waitUntilAsserted;

import org.junit.jupiter.api.Test;
import org.rowship.operations.conflict.ConcurrentEdits;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;

/**
 * An office with release 0.4.0 saves a row that violates a migration of the upgraded head office.
 */
class LateViolationUpgradeIT {
  @Test
  void theRowStaysUntilItsOfficeIsUpgraded() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                ConcurrentEdits.OFFICES,
                "account: {}",
                "CREATE TABLE account (id int PRIMARY KEY, balance int)")
            .withSeed("INSERT INTO account VALUES (1, 100)")) {
      cluster.startReleased(ReleasedVersion.FORMAT_4);
      cluster.upgradeOffice("head");
      cluster.waitUntilConverged();
      cluster.executeAsAdmin("depot", "UPDATE rowship.rejection_policy SET set_aside_delay = '0'");
      cluster.cutLink("depot");
      cluster.execute("depot", "UPDATE account SET balance = -1");
      cluster
          .applyMigration(
              "ALTER TABLE account ADD CHECK (balance >= 0)",
              "--allow-constraints",
              "--assume-current")
          .assertSuccess();
      cluster.healLink("depot");
      cluster.waitUntilValue("head", "SELECT min(balance) FROM account", -1);
      waitUntilAsserted(
          () ->
              assertThat(cluster.readAgentLog("depot"))
                  .contains("setting rejected rows aside failed"));
      assertEverywhere(cluster, "SELECT balance FROM account", "-1");

      cluster.upgradeOffice("depot");
      cluster.waitUntilConverged();
      assertEverywhere(cluster, "SELECT balance FROM account", "-1");
      waitUntilAsserted(
          () -> assertEverywhere(cluster, "SELECT kind FROM rowship.conflict", "check_violation"));
    }
  }
}
