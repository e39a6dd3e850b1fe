package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Partial offices that join together get their first copies from one scan. */
class SharedScanIT {
  private static final List<String> DEPOTS = List.of("depot-1", "depot-2", "depot-3");

  /** The table has enough pages for parallel readers. */
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              """
              head: {id: 1}
              depot-1: {id: 2, parent: head, subscription: [1]}
              depot-2: {id: 3, parent: head, subscription: [2, 3]}
              depot-3: {id: 4, parent: head, subscription: [3]}
              """,
              "customer: {}\nshipment: {scope: [from_site, to_site]}",
              """
              CREATE TABLE customer (id int PRIMARY KEY);
              CREATE TABLE shipment (id int, from_site int, to_site int, note text, PRIMARY KEY (id, from_site, to_site));
              """)
          .withSeed(
              """
              INSERT INTO customer VALUES (1);
              INSERT INTO shipment SELECT n, n % 5, n % 7, repeat(md5(n::text), 12) FROM generate_series(1, 25000) n;
              """);

  @Test
  void eachDepotGetsItsRowsTombstonesAndLosers() throws Exception {
    cluster.kill("depot-2", ProcessKind.AGENT);
    cluster.execute("depot-2", "UPDATE shipment SET note = 'depot' WHERE id <= 35");
    cluster.execute(
        "head",
        "UPDATE shipment SET note = 'head' WHERE id <= 35; DELETE FROM shipment WHERE id BETWEEN 36 AND 70");
    cluster.start("depot-2", ProcessKind.AGENT);
    cluster.waitUntilConverged();
    int logStart = cluster.readAgentLog("head").length();

    try (Connection blocker = cluster.connectAsAdmin("head")) {
      // The first build waits for this lock, and the other requests for that build.
      Sql.execute(blocker, "BEGIN; LOCK TABLE customer");
      for (String depot : DEPOTS) {
        cluster.deleteDisk(depot);
        cluster.start(depot, ProcessKind.BOTH);
      }
      Waits.waitUntilAsserted(() -> assertThat(countBuilderThreads()).isEqualTo(DEPOTS.size()));
    }
    cluster.waitUntilConverged();

    assertThat(cluster.readAgentLog("head").substring(logStart))
        .contains("snapshots from one scan");
    cluster.runCommand("verify").assertSuccess();
    assertThat(cluster.queryLong("depot-3", "SELECT count(*) FROM rowship.conflict")).isEqualTo(11);
  }

  private static int countBuilderThreads() throws IOException {
    int threadCount = 0;
    try (Stream<Path> threads =
        Files.list(Path.of("/proc/" + cluster.getOffice("head").getAgent().getPid() + "/task"))) {
      for (Path thread : threads.toList()) {
        threadCount +=
            Files.readString(thread.resolve("comm")).startsWith("snapshot-build") ? 1 : 0;
      }
    }
    return threadCount;
  }
}
