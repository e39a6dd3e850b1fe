package org.rowship.coordination.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Restores and rebuilds around a partial office, which subscribes to 10. */
class RowRecoveryIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              """
              head: {id: 1}
              hub-1: {id: 2, parent: head}
              depot-1: {id: 3, parent: hub-1, subscription: [10]}
              """,
              "customer: {}\nshipment: {scope: [site]}",
              """
              CREATE TABLE customer (id int PRIMARY KEY, name text);
              CREATE TABLE shipment (id int, site int, stage int NOT NULL DEFAULT 0, PRIMARY KEY (id, site));
              """)
          .withSeed(
              "INSERT INTO customer VALUES (1, 'first'); INSERT INTO shipment VALUES (1, 10), (2, 10), (3, 10), (4, 30)");

  @Test
  void editsThatSurviveOnlyAtTheDepotReachTheFullOffices() throws Exception {
    cluster.waitUntilConverged();
    Path backup = cluster.copyDisk("hub-1");
    cluster.start("hub-1", ProcessKind.BOTH);
    cluster.kill("head", ProcessKind.AGENT);
    cluster.execute(
        "hub-1",
        "UPDATE customer SET name = 'renamed'; DELETE FROM shipment WHERE id = 3; UPDATE shipment SET stage = 1 WHERE id < 10");
    cluster.waitUntilValue("depot-1", "SELECT stage FROM shipment WHERE id = 2", 1);
    cluster.execute("depot-1", "UPDATE shipment SET stage = 2 WHERE id = 2");
    cluster.waitUntilValue("hub-1", "SELECT stage FROM shipment WHERE id = 2", 2);
    cluster.restoreDisk("hub-1", backup);
    cluster.start("hub-1", ProcessKind.BOTH);

    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.runCommand("status", "--office", "depot-1").stdout())
                .contains("row recovery waits until head can be reached"));
    assertThat(cluster.queryLong("hub-1", "SELECT stage FROM shipment WHERE id = 1")).isZero();
    cluster.start("head", ProcessKind.AGENT);
    cluster.waitUntilConverged();

    // The edit of shipment 4 was only on the lost disk.
    assertThat(
            cluster.queryStrings(
                "head", "SELECT id || ' ' || stage FROM shipment WHERE id < 10 ORDER BY id"))
        .containsExactly("1 1", "2 2", "4 0");
    assertThat(cluster.queryString("head", "SELECT name FROM customer")).isEqualTo("renamed");
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryLong(office, "SELECT count(*) FROM rowship.conflict"))
          .as(office)
          .isZero();
    }
  }

  @Test
  void rebuiltHubTakesAllRowsFromTheHeadOfficeAndTheOfflineEditFromTheDepot() throws Exception {
    cluster.execute("head", "INSERT INTO shipment VALUES (11, 10), (12, 30)");
    cluster.waitUntilConverged();
    cluster.deleteDisk("hub-1");
    cluster.execute("depot-1", "UPDATE shipment SET stage = 5 WHERE id = 11");
    cluster.start("hub-1", ProcessKind.BOTH);
    cluster.waitUntilConverged();

    assertThat(
            cluster.queryStrings(
                "hub-1", "SELECT id || ' ' || stage FROM shipment WHERE id > 10 ORDER BY id"))
        .containsExactly("11 5", "12 0");
  }
}
