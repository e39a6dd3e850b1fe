package org.rowship.coordination.promotion;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A replaced head office hands over edits that build on each other, or on its own migration. */
final class OldHeadEditsIT {
  private static final List<String> ACTIVE_OFFICES = List.of("hub-1", "depot-1");
  private static final String OPEN_LOSERS =
      "SELECT losing_row ->> 'status' FROM rowship.conflict WHERE state = 'open'";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "shipment: {}\ninvoice: {}\nscan: {}\nmarker: {}",
              """
              CREATE TABLE shipment (id bigint PRIMARY KEY, status text);
              CREATE TYPE stage AS ENUM ('new');
              CREATE TABLE invoice (id bigint PRIMARY KEY, stage stage, total int NOT NULL CONSTRAINT positive CHECK (total > 0));
              CREATE TABLE scan (id int PRIMARY KEY) PARTITION BY RANGE (id);
              CREATE TABLE scan_0 PARTITION OF scan FOR VALUES FROM (0) TO (10);
              CREATE TABLE marker (id int PRIMARY KEY)""")
          .withSeed(
              "INSERT INTO shipment VALUES (1, 'new'), (2, 'new'); INSERT INTO invoice VALUES (1, 'new', 1)");

  @BeforeAll
  static void replaceHeadOffice() throws Exception {
    cluster.waitUntilConverged();
    cluster.kill("head", ProcessKind.AGENT);
    executeAtOldHead(
        "UPDATE shipment SET status = 'loaded' WHERE id = 1",
        "UPDATE shipment SET status = 'shipped' WHERE id = 1",
        "INSERT INTO shipment VALUES (3, 'new'), (4, 'new'), (5, 'new')",
        "UPDATE shipment SET status = 'paid' WHERE id = 3",
        "DELETE FROM shipment WHERE id = 4");
    cluster
        .applyMigration(
            """
            ALTER TYPE stage ADD VALUE 'paid';
            ALTER TABLE invoice ALTER total DROP NOT NULL, DROP CONSTRAINT positive;
            CREATE TABLE scan_10 PARTITION OF scan FOR VALUES FROM (10) TO (20)""",
            "--assume-current")
        .assertSuccess();
    executeAtOldHead(
        "UPDATE invoice SET stage = 'paid'",
        "INSERT INTO invoice VALUES (2, 'new', NULL), (3, 'new', 3), (4, 'new', -4); INSERT INTO scan VALUES (5), (15)");
    // It stands for a late value that this office has taken over from another one.
    cluster.executeAsAdmin(
        "head",
        "INSERT INTO rowship.discarded_entry (version, table_id, table_name, row_key, row_values, edited_at) VALUES (7, 99, 'public.removed', '{}', '{}', now())");
    cluster.getOffice("head").stop();
    new PromotionNetwork(cluster).promote("hub-1").assertSuccess();
    // This gives the later edits another origin than their bases.
    cluster.start("head", ProcessKind.DATABASE);
    executeAtOldHead("UPDATE shipment SET status = 'lost' WHERE id = 5");
    cluster.start("head", ProcessKind.AGENT);
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM scan", 1);
    // The base of this edit is a loser already.
    executeAtOldHead(
        "UPDATE shipment SET status = 'paid' WHERE id = 1", "INSERT INTO marker VALUES (1)");
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM marker", 1);
    cluster.runCommand("wait", "--office=hub-1").assertSuccess();
  }

  @Test
  void aLateEditReplacesTheOneBeforeIt() throws Exception {
    for (String office : ACTIVE_OFFICES) {
      assertThat(cluster.queryStrings(office, "SELECT id || status FROM shipment ORDER BY id"))
          .containsExactly("1new", "2new", "3paid", "5lost");
      assertThat(cluster.queryStrings(office, OPEN_LOSERS)).containsExactly("paid");
      assertThat(queryAsAdmin(office, "SELECT counter FROM rowship.missing_base")).isEmpty();
    }
  }

  @Test
  void rowsThatOnlyTheUnshippedMigrationAllowsAreKeptAndReported() throws Exception {
    for (String office : ACTIVE_OFFICES) {
      assertThat(cluster.queryStrings(office, "SELECT concat(id, stage) FROM invoice ORDER BY id"))
          .containsExactly("1new", "3new");
      assertThat(
              cluster.queryStrings(
                  office,
                  "SELECT concat_ws(' ', table_name, row_values) FROM rowship.discarded_value WHERE migration = 0"))
          .containsExactlyInAnyOrder(
              "public.invoice {\"id\": 1, \"stage\": \"paid\", \"total\": 1}",
              "public.invoice {\"id\": 2, \"stage\": \"new\", \"total\": null}",
              "public.invoice {\"id\": 4, \"stage\": \"new\", \"total\": -4}",
              "public.scan {\"id\": 15}");
    }
    Waits.waitUntilAsserted(() -> assertThat(readStatus()).contains("rowship.discarded_value"));
    cluster.executeAsAdmin("hub-1", "DELETE FROM rowship.discarded_entry WHERE version = 0");
    Waits.waitUntilAsserted(() -> assertThat(readStatus()).doesNotContain("discarded_value"));
  }

  @Test
  void discardedValuesArriveWithoutTheCopyOfTheMigration() throws Exception {
    assertThat(
            queryAsAdmin(
                "depot-1", "SELECT table_name FROM rowship.discarded_entry WHERE version > 0"))
        .containsExactly("public.removed");
  }

  private static String readStatus() throws Exception {
    return cluster.runCommand("status", "--office=depot-1").stdout();
  }

  private static List<String> queryAsAdmin(String office, String query) throws Exception {
    try (Connection connection = cluster.connectAsAdmin(office)) {
      return Sql.queryStrings(connection, query);
    }
  }

  private static void executeAtOldHead(String... transactions) throws Exception {
    for (String transaction : transactions) {
      cluster.execute("head", transaction);
    }
  }
}
