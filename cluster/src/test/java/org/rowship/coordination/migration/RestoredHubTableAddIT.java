package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.membership.Backups;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A restored hub reaches its depot before the head office, during a {@code table add}. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class RestoredHubTableAddIT {
  private static final String PENDING_COUNT =
      "SELECT count(*) FROM rowship.migration WHERE applied_at IS NULL";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          TestCluster.CHAIN,
          "item: {}",
          """
          CREATE TABLE item (id int PRIMARY KEY);
          CREATE TABLE customer (id int PRIMARY KEY, name text);
          CREATE TABLE supplier (id int PRIMARY KEY, name text);
          CREATE TABLE carrier (id int PRIMARY KEY);
          """);

  private final Backups hubBackups = new Backups(cluster, "hub-1");
  private final Backups depotBackups = new Backups(cluster, "depot-1");

  @Test
  @Order(1)
  void depotPublishesNoRowAgainBehindItsRestoredHub() throws Exception {
    cluster.execute("depot-1", "INSERT INTO customer VALUES (1, 'in backup'), (2, 'deleted')");
    stopDepotWithPendingAdd("customer");
    Path hubBackup = hubBackups.createBaseBackup();
    Path depotBackup = depotBackups.createBaseBackup();
    cluster.execute(
        "depot-1", "UPDATE customer SET name = 'current'; DELETE FROM customer WHERE id = 2");
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.waitUntilValue("head", "SELECT count(*) FROM customer", 1);
    cluster.waitUntilConverged();

    cluster.cutLink("hub-1");
    hubBackups.restoreBaseBackup(hubBackup);
    depotBackups.restoreBaseBackup(depotBackup);
    cluster.start("hub-1", ProcessKind.BOTH);
    cluster.start("depot-1", ProcessKind.BOTH);
    cluster.waitUntilValue("depot-1", PENDING_COUNT, 0);
    cluster.healLink("hub-1");
    cluster.waitUntilConverged();

    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, "SELECT name FROM customer"))
          .containsExactly("current");
    }
    assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM rowship.adopted_row"))
        .isEqualTo(2);
    cluster.executeAsAdmin("depot-1", "DELETE FROM rowship.adopted_row");
  }

  @Test
  @Order(2)
  void depotPublishesNoRowAgainAfterTheTokensOfItsHubHaveResumed() throws Exception {
    cluster.execute("depot-1", "INSERT INTO supplier VALUES (1, 'in backup'), (2, 'deleted')");
    stopDepotWithPendingAdd("supplier");
    Path hubBackup = hubBackups.createBaseBackup();
    Path depotBackup = depotBackups.createBaseBackup();
    // The size of row 3 delays the return of the publication on the slow link.
    cluster.execute(
        "depot-1",
        """
        UPDATE supplier SET name = 'current'; DELETE FROM supplier WHERE id = 2;
        INSERT INTO supplier SELECT 3, string_agg(md5(g::text), '') FROM generate_series(1, 400000) g
        """);
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.waitUntilValue("head", "SELECT count(*) FROM supplier", 2);
    cluster.waitUntilConverged();

    hubBackups.restoreBaseBackup(hubBackup);
    depotBackups.restoreBaseBackup(depotBackup);
    // The link must be slow before the publication starts to return.
    cluster.kill("head", ProcessKind.AGENT);
    cluster.slowLink("hub-1", 0, 1);
    cluster.start("hub-1", ProcessKind.BOTH);
    cluster.start("depot-1", ProcessKind.BOTH);
    cluster.start("head", ProcessKind.AGENT);
    cluster.waitUntilValue("hub-1", "SELECT rowship.are_tokens_resumed()", "t");
    cluster.waitUntilValue("depot-1", PENDING_COUNT, 0);
    cluster.healLink("hub-1");
    cluster.waitUntilConverged();

    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, "SELECT name FROM supplier WHERE id < 3"))
          .containsExactly("current");
    }
    assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM rowship.adopted_row"))
        .isEqualTo(2);
    cluster.executeAsAdmin("depot-1", "DELETE FROM rowship.adopted_row");
  }

  @Test
  @Order(3)
  void hubPublishesRowsAfterTheSnapshotOfItsDepot() throws Exception {
    cluster.execute("hub-1", "INSERT INTO carrier VALUES (1)");
    Path backup = hubBackups.createBaseBackup();
    for (int id = 1; id <= 3; id++) {
      cluster.execute("hub-1", "INSERT INTO item VALUES (" + id + ")");
      cluster.waitUntilConverged();
    }
    List<String> neighbors = List.of("head", "depot-1");
    for (String office : neighbors) {
      cluster.executeAsAdmin(office, "UPDATE rowship.retention SET recent_log_age = '0'");
    }
    for (String office : neighbors) {
      cluster.waitUntilValue(
          office, "SELECT count(*) <= 1 FROM rowship.segment WHERE lane = 2", "t");
    }
    try (Connection blocker = cluster.connect("hub-1")) {
      Sql.execute(blocker, "BEGIN; LOCK TABLE carrier IN ACCESS SHARE MODE");
      cluster.runCommand("table", "add", "carrier", "--assume-current").assertSuccess();
      cluster.waitUntilValue(
          "depot-1",
          "SELECT count(*) FROM rowship.replicated_table WHERE relation = 'carrier'::regclass",
          1);
      cluster.kill("hub-1", ProcessKind.AGENT);
    }

    cluster.cutLink("hub-1");
    hubBackups.restoreBaseBackup(backup);
    cluster.start("hub-1", ProcessKind.BOTH);
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.sendGet("hub-1", "/metrics").body())
                .containsPattern("state_transfer_phase.*} 1"));
    cluster.healLink("hub-1");

    cluster.waitUntilValue("hub-1", "SELECT count(*) FROM item", 3);
    cluster.runCommand("wait").assertSuccess();
    assertThat(cluster.queryStrings("head", "SELECT id FROM carrier")).containsExactly("1");
  }

  private static void stopDepotWithPendingAdd(String table) throws Exception {
    try (Connection blocker = cluster.connect("depot-1")) {
      Sql.execute(blocker, "BEGIN; LOCK TABLE " + table + " IN ACCESS SHARE MODE");
      cluster.runCommand("table", "add", table, "--assume-current").assertSuccess();
      cluster.waitUntilValue("depot-1", PENDING_COUNT, 1);
      cluster.kill("depot-1", ProcessKind.AGENT);
    }
  }
}
