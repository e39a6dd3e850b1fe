package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rowship.testing.TestCluster;

/** A table that release 0.1.0 accepted and that set-up now refuses. */
class ExistingObstacleIT {
  @Test
  void upgradedOfficeReplicatesAnOidColumnAndReportsIt() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
            "head: {id: 1}\ndepot: {id: 2, parent: head}",
            "document: {}",
            "CREATE TABLE document (id bigint PRIMARY KEY, content oid)")) {
      cluster.startReleased();
      cluster.upgradeAllOffices();
      cluster.execute("head", "INSERT INTO document VALUES (1, 4294967295)");
      cluster.waitUntilValue("depot", "SELECT content FROM document", "4294967295");
      cluster.execute("depot", "UPDATE document SET content = 7");
      cluster.waitUntilValue("head", "SELECT content FROM document", "7");
      assertThat(cluster.runCommand("doctor", "--office", "depot").stdout())
          .contains("column content of type oid");
    }
  }
}
