package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.proxy.LinkConditions;
import org.rowship.core.topology.Topology;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** How the stored fallbacks follow the network file, the operator and the tree. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FallbackMembershipIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          TestCluster.CHAIN
              + """
                  hub-2: {id: 4, parent: head, fallbacks: []}
                  hub-3: {id: 5, parent: head}
                  """,
          "item: {}",
          "CREATE TABLE item (id int PRIMARY KEY, data text)");

  private static void waitUntilFallbacks(String office, String... expectedNames) {
    Waits.waitUntilAsserted(
        () -> {
          try (Connection connection = cluster.connectAsAdmin("depot-1")) {
            Topology topology = OfficeTable.readTopology(connection).orElseThrow();
            assertThat(topology.findOffice(office)).isNotNull();
            assertThat(topology.getFallbackIds(topology.findOffice(office).id()))
                .map(topology::getName)
                .containsExactly(expectedNames);
          }
        });
  }

  private static CommandResult runOfficeCommand(String arguments) throws IOException {
    return cluster.runCommand(("office " + arguments).split(" "));
  }

  @Test
  @Order(1)
  void newNetworkHasConfiguredAndDefaultFallbacks() {
    waitUntilFallbacks("hub-1", "hub-2", "hub-3");
    waitUntilFallbacks("hub-2");
    waitUntilFallbacks("depot-1", "hub-2");
  }

  @Test
  @Order(2)
  void fallbackKeepsTheLogForAnOfflineDepot() throws Exception {
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.sendGet("depot-1", "/metrics").body())
                .contains("rowship_fallback_ready{office=\"depot-1\",peer=\"hub-2\"} 1"));
    cluster.kill("depot-1", ProcessKind.AGENT);
    for (String office : List.of("head", "hub-2")) {
      cluster.executeAsAdmin(office, "UPDATE rowship.retention SET recent_log_bytes = 0");
    }
    // Retention deletes at least 4 MB at a time, and each row has 1 MB after compression.
    for (int id = 0; id < 8; id++) {
      cluster.execute(
          "head",
          "INSERT INTO item SELECT %d, string_agg(md5(random()::text), '') FROM generate_series(1, 65536)"
              .formatted(id));
    }
    cluster.waitUntilValue("hub-2", "SELECT count(*) FROM item", 8);
    String countLargeSegments =
        "SELECT count(*) < 5 FROM rowship.segment WHERE lane = 1 AND byte_total > 500000";
    cluster.waitUntilValue("head", countLargeSegments, "t");

    String earlierLog = cluster.readAgentLog("depot-1");
    cluster.getCluster().cutLink("depot-1", "hub-1", LinkConditions.Direction.BOTH);
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM item", 8);
    cluster.waitUntilConverged();
    assertThat(cluster.readAgentLog("depot-1").substring(earlierLog.length()))
        .doesNotContain("merged a snapshot");
  }

  @Test
  @Order(3)
  void commandSetsFallbacksAndRefusesInvalidOnes() throws IOException {
    assertThat(runOfficeCommand("fallback depot-1 --none --dry-run").assertSuccess().stdout())
        .contains("depot-1 would have no fallback.");
    runOfficeCommand("fallback depot-1 --to hub-1")
        .assertFailure("depot-1 cannot have hub-1 as a fallback");
    runOfficeCommand("fallback hub-1 --standby").assertFailure("hub-1 cannot be a standby");
    cluster.waitUntilConverged();
    waitUntilFallbacks("depot-1", "hub-2");

    runOfficeCommand("fallback depot-1 --to hub-3,head").assertSuccess();
    waitUntilFallbacks("depot-1", "hub-3", "head");
    Waits.waitUntilAsserted(
        () ->
            assertThat(
                    new MembershipFiles(cluster.getOffice("depot-1").getDirectory())
                        .readFallbackRow())
                .hasValueSatisfying(row -> assertThat(row.fallbackIds()).isEqualTo(List.of(5, 1))));

    assertThat(runOfficeCommand("fallback depot-1 --default").assertSuccess().stdout())
        .contains("depot-1 has the fallback hub-2, by default.");
  }

  @Test
  @Order(4)
  void standbyReplacesDefaults() throws IOException {
    runOfficeCommand("fallback hub-3 --standby").assertSuccess();
    waitUntilFallbacks("depot-1", "hub-3");
    waitUntilFallbacks("hub-1", "hub-3");
    waitUntilFallbacks("hub-3");
    runOfficeCommand("invite new --id 9 --parent hub-3")
        .assertFailure("hub-3 is a standby and cannot have children");

    runOfficeCommand("fallback hub-3 --no-standby").assertSuccess();
    waitUntilFallbacks("hub-3", "hub-1", "hub-2");
  }

  @Test
  @Order(5)
  void defaultsFollowMovesInvitationsAndRetirements() throws IOException {
    runOfficeCommand("move depot-1 --parent hub-3").assertSuccess();
    waitUntilFallbacks("depot-1", "hub-1");

    runOfficeCommand("invite new --id 9 --parent hub-2").assertSuccess();
    waitUntilFallbacks("new", "hub-3");

    runOfficeCommand("retire new").assertSuccess();
    runOfficeCommand("retire hub-1").assertSuccess();
    waitUntilFallbacks("depot-1", "hub-2");
    waitUntilFallbacks("hub-3", "hub-2");
  }
}
