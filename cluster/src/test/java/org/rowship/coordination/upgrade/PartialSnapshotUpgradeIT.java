package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rowship.cluster.process.Parallel;
import org.rowship.testing.TestCluster;

/** Release 0.1.0 has transferred a part of a first copy. */
class PartialSnapshotUpgradeIT {
  @Test
  void halfReceivedSnapshotOutlastsTheUpgradeOfBothEnds() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                "head: {id: 1}\ndepot: {id: 2, parent: head}",
                "event: {}",
                "CREATE TABLE event (id int PRIMARY KEY, note text)")
            .withSeed(
                "INSERT INTO event SELECT n % 1000, string_agg(gen_random_uuid()::text, '') FROM generate_series(1, 200000) n GROUP BY 1")
            .startReleased()) {
      cluster.deleteDisk("depot");
      cluster.slowLink("depot", 0, 1);
      cluster.runReleasedCommand("cluster", "start", "depot").assertSuccess();
      cluster.waitUntilValue(
          "depot",
          "SELECT NOT has_rows AND EXISTS (TABLE rowship.part) FROM rowship.local_state",
          "t");
      Parallel.forEach(cluster.getOfficeNames(), cluster::upgradeOffice);
      cluster.healLink("depot");
      cluster.waitUntilConverged();
      assertThat(cluster.queryLong("depot", "SELECT count(*) FROM event")).isEqualTo(1000);
    }
  }
}
