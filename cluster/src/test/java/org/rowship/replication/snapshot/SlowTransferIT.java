package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** One neighbor's slow snapshot transfer does not delay another's. */
class SlowTransferIT {
  private static final String INSERT =
      "INSERT INTO item SELECT i, (SELECT string_agg(md5(random()::text || i || j), '') FROM generate_series(1, 20) j) FROM generate_series(%s, %s) i";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\nslow: {id: 2, parent: head}\nfast: {id: 3, parent: head}",
          "item: {}",
          "CREATE TABLE item (id int PRIMARY KEY, body text)");

  @Test
  void mergesCompleteSnapshotFirst() throws Exception {
    cluster.kill("head", ProcessKind.AGENT);
    cluster.cutLink("fast");
    cluster.slowLink("slow", 0, 0.128);
    SnapshotFixtures.raiseLogStart(cluster, "slow", INSERT.formatted(1, 120_000));
    SnapshotFixtures.raiseLogStart(cluster, "fast", INSERT.formatted(-98, 1));
    cluster.start("head", ProcessKind.AGENT);
    cluster.waitUntilValue(
        "head", "SELECT least(count(*), 1) FROM rowship.part WHERE source = 2", 1);

    cluster.healLink("fast");
    cluster.execute("fast", "INSERT INTO item VALUES (-100)");
    cluster.waitUntilValue("head", "SELECT count(*) FROM item", 101);

    cluster.healLink("slow");
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryLong(office, "SELECT count(*) FROM item")).isEqualTo(120_100);
      cluster.waitUntilValue(office, "SELECT count(*) FROM rowship.conflict", 1);
    }
  }
}
