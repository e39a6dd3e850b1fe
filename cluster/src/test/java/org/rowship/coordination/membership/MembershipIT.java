package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Offices move and retire. Each test starts from the tree that the one before it left. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MembershipIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.TREE,
              LiveTraffic.TABLES + "\nrate: {token: true}",
              LiveTraffic.SCHEMA + "; CREATE TABLE rate (id int PRIMARY KEY, price int)")
          .withPostgresSetting("track_commit_timestamp", "on")
          .withSeed(
              "INSERT INTO item SELECT i, 'seed' FROM generate_series(1, 100) i; INSERT INTO rate VALUES (1, 0)");

  @Test
  @Order(1)
  void changesNothingInDryRunsAndRefusals() throws Exception {
    assertThat(
            cluster
                .runCommand("office", "move", "depot-1", "--parent", "hub-2", "--dry-run")
                .assertSuccess()
                .stdout())
        .contains("Would move depot-1 from hub-1 to hub-2");
    assertThat(
            cluster
                .runCommand("office", "retire", "depot-1", "--dry-run", "--json")
                .assertSuccess()
                .parseJson()
                .path("office")
                .asText())
        .isEqualTo("depot-1");
    cluster.runCommand("office", "move", "hub-1", "--parent", "depot-1").assertFailure("cycle");
    cluster
        .runCommand("office", "retire", "depot-1", "--office", "hub-1")
        .assertFailure("at the head office");
    assertThat(cluster.queryLong("head", "SELECT max(_version) FROM rowship.office")).isEqualTo(1);
  }

  @Test
  @Order(2)
  void movesDepotUnderTraffic() throws Exception {
    try (LiveTraffic traffic = new LiveTraffic(cluster, "head", "depot-1", "depot-2")) {
      cluster.runCommand("office", "move", "depot-1", "--parent", "hub-2").assertSuccess();
      waitUntilRelayedBy("depot-1", 4, 1);
      traffic.assertDelivered();
    }
  }

  @Test
  @Order(3)
  void movesDepotsWhoseHubIsDead() throws Exception {
    try (LiveTraffic traffic = new LiveTraffic(cluster, "head", "depot-1", "depot-2")) {
      cluster.kill("hub-2", ProcessKind.BOTH);
      cluster.runCommand("office", "move", "depot-1", "--parent", "hub-1").assertSuccess();
      cluster.runCommand("office", "move", "depot-2", "--parent", "hub-1").assertSuccess();
      waitUntilRelayedBy("depot-1", 2, 2);
      waitUntilRelayedBy("depot-2", 2, 3);
      cluster.start("hub-2", ProcessKind.BOTH);
      traffic.assertDelivered();
    }
  }

  @Test
  @Order(4)
  void movesDepotWhoseHubIsIsolated() throws Exception {
    cluster.cutLink("hub-1");
    cluster.runCommand("office", "move", "depot-2", "--parent", "hub-2").assertSuccess();
    waitUntilRelayedBy("depot-2", 4, 4);
  }

  @Test
  @Order(5)
  void keepsLateEditsOfRetiredOfficeInConflictLog() throws Exception {
    try (LiveTraffic traffic = new LiveTraffic(cluster, "head", "depot-2")) {
      cluster.kill("depot-1", ProcessKind.AGENT);
      cluster.execute(
          "depot-1", "UPDATE item SET name = 'late' WHERE id = 50; DELETE FROM item WHERE id = 51");
      cluster.execute(
          "depot-1",
          "INSERT INTO item SELECT i, md5(i::text) FROM generate_series(1001, 11000) i; UPDATE item SET name = 'twice' WHERE id = 1001");
      cluster.executeAsAdmin("depot-1", "INSERT INTO rowship.office VALUES (9, 'intruder', 1)");
      cluster.runCommand("office", "retire", "depot-1", "--refuse-late-edits").assertSuccess();
      cluster.execute("head", "UPDATE item SET name = 'secret' WHERE id = 52");
      cluster.waitUntilValue("hub-1", "SELECT name FROM item WHERE id = 52", "secret");
      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.runCommand("status", "--office", "hub-1").stdout())
                  .contains("depot-2")
                  .doesNotContain("depot-1"));
      cluster.start("depot-1", ProcessKind.AGENT);
      Waits.waitUntilAsserted(
          () -> assertThat(cluster.readAgentLog("depot-1")).contains("depot-1 is retired"));
      assertThat(cluster.queryLong("hub-1", "SELECT count(*) FROM rowship.conflict")).isZero();

      cluster.runCommand("office", "retire", "depot-1").assertSuccess();
      cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id > 1000", 10000);
      // A hub relays a change before it has applied it.
      cluster.waitUntilValue("hub-1", "SELECT EXISTS (SELECT FROM item WHERE id > 1000)", "t");
      assertThat(
              cluster.queryStrings(
                  "hub-1",
                  "SELECT count(*) FROM item WHERE id > 1000 GROUP BY pg_xact_commit_timestamp(xmin)"))
          .as("the row counts of the transactions that applied the insert")
          .containsExactly("10000");
      cluster.kill("depot-1", ProcessKind.AGENT);
      cluster.execute("depot-1", "UPDATE item SET name = 'later' WHERE id = 50");
      cluster.start("depot-1", ProcessKind.AGENT);
      cluster.waitUntilValue(
          "head",
          "SELECT string_agg(coalesce(losing_row ->> 'name', 'deleted') || ' ' || losing_office, ',' ORDER BY losing_edited_at) FROM rowship.conflict",
          "late depot-1,deleted depot-1,later depot-1");
      traffic.assertDelivered(List.of("head", "hub-1", "hub-2", "depot-2"));
    }
    assertThat(cluster.queryStrings("head", "SELECT name FROM item WHERE id IN (50, 51)"))
        .containsExactly("seed", "seed");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.office")).isEqualTo(5);
    assertThat(cluster.queryString("depot-1", "SELECT name FROM item WHERE id = 52"))
        .isEqualTo("seed");
    cluster.runCommand("wait").assertSuccess();
  }

  @Test
  @Order(6)
  void takesBackTokenAboveEditsThatAreInTransit() throws Exception {
    cluster.execute("depot-2", "CALL rowship.acquire_token('rate', '{\"id\": 1}', '2 min')");
    long epoch = cluster.queryLong("depot-2", "SELECT _token_epoch FROM rate");
    cluster.cutLink("hub-2");
    cluster.execute(
        "depot-2",
        "UPDATE rate SET price = 1; UPDATE rate SET price = 2; UPDATE rate SET price = 3");
    cluster.waitUntilValue("hub-2", "SELECT price FROM rate", 3);
    assertThat(
            cluster
                .runCommand("office", "retire", "depot-2", "--json")
                .assertSuccess()
                .parseJson()
                .path("token_count")
                .asInt())
        .isEqualTo(1);
    Waits.waitUntilAsserted(() -> cluster.execute("head", "UPDATE rate SET price = 10"));
    assertThat(cluster.queryLong("head", "SELECT _token_epoch FROM rate"))
        .as("above a release in transit")
        .isGreaterThan(epoch + 1);
    cluster.healLink("hub-2");
    for (String office : List.of("head", "hub-1", "hub-2")) {
      cluster.waitUntilValue(
          office,
          "SELECT concat(losing_row ->> 'price', ' ', winning_row ->> 'price') FROM rowship.conflict WHERE table_name LIKE '%rate'",
          "3 10");
    }
  }

  private static void waitUntilRelayedBy(String office, int parentId, int key) {
    Waits.waitUntilAsserted(
        () -> {
          cluster.execute(
              "head",
              "SET rowship.force_edit = on; UPDATE item SET name = 'moved' WHERE id = " + key);
          assertThat(
                  cluster.queryLong(
                      office, "SELECT _source FROM item WHERE name = 'moved' AND id = " + key))
              .isEqualTo(parentId);
        });
  }
}
