package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** An interrupted snapshot is not resumed if a second large one would have to follow it. */
class OutdatedSnapshotIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          SnapshotFixtures.OFFICES,
          "item: {}",
          "CREATE TABLE item (id int PRIMARY KEY, body text)");

  @Test
  void mergesOneSnapshot() throws Exception {
    SnapshotFixtures.waitUntilMerged(cluster);
    cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.outgoing_state", 0);
    SnapshotFixtures.withholdChanges(
        cluster,
        "INSERT INTO item SELECT i, md5(i::text) || md5(-i || '') FROM generate_series(1, 80000) i");
    // The transfer would take about 3 minutes.
    cluster.slowLink("depot", 0, 0.128);
    cluster.start("depot", ProcessKind.AGENT);
    cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.outgoing_state", 1);
    SnapshotFixtures.withholdChanges(cluster, "UPDATE item SET body = 'edited'");
    int logLength = cluster.readAgentLog("depot").length();
    cluster.healLink("depot");
    cluster.start("depot", ProcessKind.AGENT);

    SnapshotFixtures.waitUntilMerged(cluster);
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.readAgentLog("depot").substring(logLength))
                .containsOnlyOnce("merged a snapshot"));
  }
}
