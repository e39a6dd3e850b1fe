package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** The upgrade frees an office whose agent of release 0.2.0 cannot sort a transaction. */
class SortUpgradeIT {
  @Test
  void shipsTheTransactionThatExhaustedTheHeap() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                "head: {id: 1}\ndepot: {id: 2, parent: head}",
                "item: {}",
                "CREATE TABLE item (id int PRIMARY KEY, body text)")
            .startReleased(ReleasedVersion.FORMAT_2)) {
      cluster.execute(
          "depot",
          """
          INSERT INTO item VALUES (0);
          WITH removed AS (DELETE FROM item RETURNING id) INSERT INTO item SELECT id FROM removed;
          INSERT INTO item SELECT n, repeat(md5(n::text), 1 << 19) FROM generate_series(1, 16) n
          """);
      Waits.waitUntilAsserted(
          () -> assertThat(cluster.readAgentLog("depot")).contains("OutOfMemoryError"));
      cluster.execute("depot", "INSERT INTO item VALUES (101)");

      cluster.upgradeAllOffices();

      cluster.waitUntilValue("head", "SELECT count(*) FROM item", 18);
    }
  }
}
