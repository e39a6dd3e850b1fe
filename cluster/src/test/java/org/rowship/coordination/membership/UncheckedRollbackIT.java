package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A rollback to a point whose segments the neighbor has deleted looks like a restored backup. */
class UncheckedRollbackIT {
  private static final String DEPOT = "depot-1";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot-1: {id: 3, parent: head}",
              LiveTraffic.TABLES,
              LiveTraffic.SCHEMA)
          .withSeed("INSERT INTO item SELECT i, 'seed' FROM generate_series(1, 10) i");

  @Test
  void neighborWarnsAndVerifyFindsTheEditWithAReusedId() throws Exception {
    String definition = HaltIT.pinOrigin(cluster, DEPOT);
    Path snapshot = cluster.copyDisk(DEPOT);
    cluster.start(DEPOT, ProcessKind.BOTH);
    cluster.executeAsAdmin("head", "UPDATE rowship.retention SET recent_log_bytes = 0");
    cluster.execute(DEPOT, "UPDATE item SET name = 'first' WHERE id = 1");
    long counter = cluster.queryLong(DEPOT, "SELECT _origin_counter FROM item WHERE id = 1");
    cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 1", "first");
    long position =
        cluster.queryLong("head", "SELECT max(position) FROM rowship.segment WHERE lane = 3");
    // Retention deletes at least 4 MB at a time.
    cluster.execute(
        DEPOT,
        "INSERT INTO item SELECT i, (SELECT string_agg(md5(i || '-' || j), '') FROM generate_series(1, 100) j) FROM generate_series(100, 4000) i");
    cluster.waitUntilConverged();
    cluster.execute(DEPOT, "UPDATE item SET name = 'last' WHERE id = 3");
    cluster.waitUntilValue(
        "head",
        "SELECT count(*) FROM rowship.segment WHERE lane = 3 AND position <= " + position,
        0);

    cluster.restoreDisk(DEPOT, snapshot);
    cluster.start(DEPOT, ProcessKind.DATABASE);
    cluster.executeAsAdmin(
        DEPOT, "SELECT setval('rowship.change_counter', " + counter + ", false)");
    cluster.execute(DEPOT, "UPDATE item SET name = 'reused' WHERE id = 2");
    cluster.executeAsAdmin(DEPOT, definition);
    cluster.start(DEPOT, ProcessKind.AGENT);
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.readAgentLog("head"))
                .contains("office 3 went back in time, beyond the segments"));
    cluster.waitUntilValue(DEPOT, "SELECT name FROM item WHERE id = 3", "last");
    assertThat(cluster.runCommand("verify", "--office", "head").stdout())
        .contains("{\"id\":1}", "{\"id\":2}");
  }
}
