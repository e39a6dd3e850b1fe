package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** A table that release 0.1.0 accepted and that set-up now refuses. */
class ExistingObstacleIT {
  @Test
  void upgradedOfficeReplicatesAnOidColumnAndReportsIt() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
            TestCluster.CHAIN,
            "document: {}",
            "CREATE TABLE document (id bigint PRIMARY KEY, content oid)")) {
      cluster.startReleased();
      cluster.kill("hub-1", ProcessKind.AGENT);
      cluster.start("hub-1", ProcessKind.AGENT);
      cluster.execute("head", "INSERT INTO document VALUES (1, 4294967295)");
      cluster.waitUntilValue("hub-1", "SELECT content FROM document", "4294967295");
      cluster.execute("hub-1", "UPDATE document SET content = 7");
      cluster.waitUntilValue("depot-1", "SELECT content FROM document", "7");
      assertThat(cluster.runCommand("doctor", "--office", "hub-1").stdout())
          .contains("column content of type oid");
    }
  }
}
