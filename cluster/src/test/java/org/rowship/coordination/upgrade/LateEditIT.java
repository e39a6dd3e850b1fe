package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Retired offices hand over their edits. */
class LateEditIT {
  private static final String OFFICES =
      "head: {id: 1}\nhub: {id: 2, parent: head}\ndepot: {id: 3, parent: head}";
  private static final String SCHEMA = "CREATE TABLE item (id int PRIMARY KEY, note text)";
  private static final String INSERT = "INSERT INTO item VALUES (%s, repeat('x', 2000000))";

  @Test
  void compressibleRowsFromBeforeAndAfterTheUpgradeReachEveryOffice() throws Exception {
    try (TestCluster cluster =
        new TestCluster(OFFICES, "item: {}", SCHEMA).startReleased(ReleasedVersion.FORMAT_2)) {
      cluster.runReleasedCommand("wait").assertSuccess();
      cluster.kill("depot", ProcessKind.AGENT);
      cluster.execute("depot", INSERT.formatted(1));
      cluster.runReleasedCommand("office", "retire", "depot").assertSuccess();
      startReleasedDepot(cluster);
      cluster.waitUntilValue(
          "head",
          "SELECT least(count(*), 1) FROM rowship.segment WHERE source = 0 AND row_total > 0",
          1);

      // The depot would otherwise dial the hub, whose release has the fault.
      cluster.kill("depot", ProcessKind.AGENT);
      cluster.upgradeOffice("head");
      cluster.upgradeOffice("hub");
      cluster.waitUntilValue("hub", "SELECT sum(length(note)) FROM item", 2_000_000);
      cluster.execute("depot", INSERT.formatted(2));
      cluster.pause("hub", ProcessKind.AGENT);
      startReleasedDepot(cluster);
      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.readAgentLog("depot"))
                  .contains("office 3 has a release before 0.3.0"));
      cluster.kill("depot", ProcessKind.AGENT);
      assertThat(cluster.queryLong("head", "SELECT count(*) FROM item")).isOne();

      cluster.start("depot", ProcessKind.AGENT);
      cluster.waitUntilValue("head", "SELECT sum(length(note)) FROM item", 4_000_000);
      cluster.kill("depot", ProcessKind.AGENT);
      cluster.resume("hub", ProcessKind.AGENT);
      cluster.waitUntilValue("hub", "SELECT sum(length(note)) FROM item", 4_000_000);
    }
  }

  /** The command's result is ignored, since it can wait in vain for a retired office. */
  private static void startReleasedDepot(TestCluster cluster) throws IOException {
    cluster.runReleasedCommand("cluster", "start", "depot");
  }

  /** The first late edit becomes the network's row, like an adopted one. */
  @Test
  void lateEditLosesToTheLateEditThatTheNetworkHas() throws Exception {
    try (TestCluster cluster = new TestCluster(OFFICES, "item: {}", SCHEMA).start()) {
      for (String office : List.of("hub", "depot")) {
        cluster.kill(office, ProcessKind.AGENT);
        cluster.execute(office, "INSERT INTO item VALUES (1, '" + office + "')");
        cluster.runCommand("office", "retire", office).assertSuccess();
      }
      cluster.start("hub", ProcessKind.AGENT);
      cluster.waitUntilValue("head", "SELECT note FROM item", "hub");
      cluster.start("depot", ProcessKind.AGENT);
      cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.conflict", 1);
      assertThat(cluster.queryString("head", "SELECT note FROM item")).isEqualTo("hub");
    }
  }
}
