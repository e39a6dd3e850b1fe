package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;

/** A network of release 0.3.0 gets failover without any new configuration. */
class FallbackUpgradeIT {
  private static final String COUNT_ROWS = "SELECT count(*) FROM rowship.office_fallback";

  @Test
  void hubsFailOverToEachOtherOnceTheLastOfficeIsUpgraded() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                "head: {id: 1}\nhub-1: {id: 2, parent: head}\nhub-2: {id: 3, parent: head}",
                "item: {}\nscan: {}",
                """
                CREATE TABLE item (id int PRIMARY KEY);
                CREATE TABLE scan (id int PRIMARY KEY) PARTITION BY LIST (id);
                CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1);
                """)
            .startReleased(ReleasedVersion.FORMAT_3)) {
      for (String office : List.of("head", "hub-1")) {
        cluster.upgradeOffice(office);
      }
      cluster.waitUntilValue("head", "SELECT rowship.get_outdated_offices()", "{hub-2}");
      cluster
          .runCommand("office", "fallback", "hub-1", "--to", "hub-2")
          .assertFailure(
              "fallbacks need release 0.4.0 at every office; upgrade, join or retire hub-2");
      cluster
          .runCommand("office", "fallback", "hub-1", "--to", ",")
          .assertFailure("--to names no office");
      assertThat(cluster.queryLong("head", COUNT_ROWS)).isZero();
      cluster
          .runCommand("partition", "expire", "scan_1")
          .assertFailure("hub-2 may run a release before 0.5.0");

      cluster.upgradeOffice("hub-2");
      for (String hub : List.of("hub-1", "hub-2")) {
        cluster.waitUntilValue(hub, COUNT_ROWS, 2);
      }
      cluster.kill("head", ProcessKind.BOTH);
      cluster.execute("hub-2", "INSERT INTO item VALUES (1)");
      cluster.waitUntilValue("hub-1", "SELECT count(*) FROM item", 1);
    }
  }
}
