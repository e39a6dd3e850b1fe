package org.rowship.replication.snapshot;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** A hub passes on a snapshot of any size without waiting for its own merge. */
class SnapshotRelayIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          TestCluster.CHAIN, "item: {}", "CREATE TABLE item (id int PRIMARY KEY, body text)");

  @Test
  void depotGetsASmallSnapshotWhileALockBlocksTheMergeAtItsHub() throws Exception {
    cluster.waitUntilConverged();
    cluster.kill("hub-1", ProcessKind.AGENT);
    SnapshotFixtures.raiseLogStart(
        cluster, "INSERT INTO item SELECT i, 'new' FROM generate_series(1, 2000) i");
    try (Connection lockHolder = cluster.connect("hub-1")) {
      Sql.execute(lockHolder, "BEGIN; LOCK TABLE item IN SHARE MODE");
      cluster.start("hub-1", ProcessKind.AGENT);
      cluster.waitUntilValue("depot-1", "SELECT count(*) FROM item", 2000);
    }
    cluster.waitUntilConverged();
  }
}
