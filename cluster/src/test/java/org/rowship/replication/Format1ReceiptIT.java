package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** An upgraded depot gets receipts from a hub and a head office with release 0.1.0. */
class Format1ReceiptIT {
  private static final String WAIT = "SELECT rowship.wait_until_reached(?, ?::interval)";

  @Test
  void confirmsACommitOnceTheHeadOfficeHasAppliedIt() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                TestCluster.CHAIN, "item: {}", "CREATE TABLE item (id int PRIMARY KEY, amount int)")
            .withSeed("INSERT INTO item VALUES (1, 0)")
            .startReleased()) {
      cluster.upgradeOffice("depot-1");
      try (Connection blocker = cluster.connect("head")) {
        Sql.execute(blocker, "BEGIN; SELECT FROM item FOR UPDATE");
        cluster.execute("depot-1", "UPDATE item SET amount = 1");
        assertThat(cluster.queryString("depot-1", WAIT, "parent", "1 min")).isEqualTo("t");
        assertThat(cluster.queryString("depot-1", WAIT, "head", "6 s")).isEqualTo("f");
      }
      assertThat(cluster.queryString("depot-1", WAIT, "head", "1 min")).isEqualTo("t");
      assertThat(cluster.queryLong("head", "SELECT amount FROM item")).isOne();
    }
  }
}
