package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.coordination.token.TokenClient.formatKeys;

import java.sql.Connection;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.change.Stamp;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** An old snapshot, a suspension or a retirement gives no key a second writer. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SecondWriterIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "rate: {token: true}\nzone: {token: true, token_condition: price > 0}\narea: {token: true, token_condition: price > 0}",
              """
              CREATE TABLE rate (id int PRIMARY KEY, price int NOT NULL);
              CREATE TABLE area (id int PRIMARY KEY, price int NOT NULL);
              CREATE TABLE zone (id int PRIMARY KEY, price int NOT NULL)
              """)
          .withSeed("INSERT INTO rate VALUES (1, 1), (2, 2)");

  private final TokenClient head = new TokenClient(cluster, "head");
  private final TokenClient depot = new TokenClient(cluster, "depot-1");

  @Test
  @Order(1)
  void watermarkResumesNoAddedRowWithABlockCounter() throws Exception {
    depot.execute(
        "CREATE TABLE toll (id int PRIMARY KEY); INSERT INTO toll SELECT generate_series(1, 5000)");
    for (String office : new String[] {"head", "hub-1"}) {
      cluster.execute(office, "CREATE TABLE toll (id int PRIMARY KEY)");
    }
    cluster.runCommand("table", "add", "toll", "--token").assertSuccess();
    cluster.waitUntilValue("head", "SELECT count(*) FROM toll", 5000);
    try (Connection admin = cluster.connectAsAdmin("head")) {
      Sql.execute(
          admin,
          """
          BEGIN; DELETE FROM rowship.token_resumption; DELETE FROM rowship.token_watermark;
          INSERT INTO rowship.token_watermark SELECT rowship.get_origin(), max(_origin), 1e9 FROM toll
          """);
      assertThatThrownBy(() -> Sql.execute(admin, "DELETE FROM toll WHERE id = 5000"))
          .hasMessageContaining("suspended");
    }
  }

  /** A restored hub stays suspended while its depot is offline, and reaches the head office. */
  @Test
  @Order(2)
  void setAsideResumesNoSuspendedToken() throws Exception {
    TokenClient hub = new TokenClient(cluster, "hub-1");
    hub.acquire("rate", formatKeys(1, 2, 3));
    cluster.waitUntilConverged();
    cluster.cutLink("depot-1");
    cluster.cutLink("hub-1");
    hub.execute("UPDATE rate SET price = 7 * (id - 1); INSERT INTO rate VALUES (3, 0)");
    cluster
        .applyMigration("CREATE INDEX ON rate ((1 / price))", "--assume-current")
        .assertSuccess();
    cluster.healLink("hub-1");
    for (String office : new String[] {"head", "hub-1"}) {
      Waits.waitUntilAsserted(
          () -> assertThat(cluster.readAgentLog(office)).contains("division by zero"));
    }
    cluster.restoreDisk("hub-1", cluster.copyDisk("hub-1"));
    cluster.start("hub-1", ProcessKind.BOTH);
    String upsert =
        "INSERT INTO rate VALUES (%1$d, %1$d) ON CONFLICT (id) DO UPDATE SET price = excluded.price";
    hub.assertRefused(upsert.formatted(2), "suspended");
    // The command needs the restarted hub's link, and its retry of the migration.
    String prices = "SELECT string_agg(price::text, ' ' ORDER BY id) FROM rate";
    Waits.waitUntilAsserted(
        () -> {
          cluster.runCommand("conflict", "set-aside", "--office", "hub-1").assertSuccess();
          assertThat(cluster.queryString("hub-1", prices)).isEqualTo("1 7");
        });
    cluster.waitUntilValue("head", prices, "1 7");

    for (int id = 1; id <= 3; id++) {
      hub.assertRefused(upsert.formatted(id), "suspended");
    }
    cluster.healLink("depot-1");
    for (int id = 1; id <= 3; id++) {
      String statement = upsert.formatted(id);
      Waits.waitUntilAsserted(() -> hub.execute(statement));
    }
    cluster.waitUntilConverged();
  }

  @Test
  @Order(3)
  void firstTokensOutrankThoseOfARetiredTableHolder() throws Exception {
    head.execute("INSERT INTO zone VALUES (3, 0); DELETE FROM zone");
    depot.acquire("area", formatKeys(1));
    try (Connection session = cluster.connect("depot-1")) {
      Sql.execute(session, "CALL rowship.acquire_table_tokens('zone', NULL, '2 min')");
      cluster.waitUntilConverged();
      cluster.cutLink("hub-1");
      Sql.execute(session, "INSERT INTO zone VALUES (1, 1), (2, 1), (3, 1), (4, 1)");
      Sql.execute(session, "UPDATE zone SET price = 2");
      Sql.execute(session, "UPDATE zone SET price = 3");
      cluster.waitUntilValue("hub-1", "SELECT sum(price) FROM zone", 12);
      cluster.kill("depot-1", ProcessKind.BOTH);
    }
    cluster.runCommand("office", "retire", "depot-1").assertSuccess();
    Waits.waitUntilAsserted(() -> head.execute("INSERT INTO zone VALUES (1, 500)"));
    head.execute("INSERT INTO zone VALUES (2, 500), (3, 500)");
    cluster.healLink("hub-1");

    for (String office : new String[] {"head", "hub-1"}) {
      cluster.waitUntilValue(
          office, "SELECT string_agg(price::text, ' ' ORDER BY id) FROM zone", "500 500 500 3");
    }
    // The late row's token returns without a call.
    Waits.waitUntilAsserted(() -> head.execute("UPDATE zone SET price = 4 WHERE id = 4"));
    new TokenClient(cluster, "hub-1").acquire("zone", formatKeys(5));
    cluster.execute("hub-1", "INSERT INTO zone VALUES (5, 1)");
    assertThat(cluster.queryLong("hub-1", "SELECT _token_epoch FROM zone WHERE id = 5"))
        .isEqualTo(Stamp.REVOCATION_EPOCH_STEP);
  }

  @Test
  @Order(4)
  void firstTokenOfAOnceRevokedKeyOutranksThatOfARetiredTableHolder() throws Exception {
    head.acquire("area", formatKeys(1));
    head.execute("INSERT INTO area VALUES (1, 0); DELETE FROM area");
    String epochQuery = "SELECT _token_epoch FROM area";
    try (Connection session = cluster.connect("hub-1")) {
      Sql.execute(session, "CALL rowship.acquire_table_tokens('area', NULL, '2 min')");
      cluster.kill("hub-1", ProcessKind.AGENT);
      Sql.execute(session, "INSERT INTO area VALUES (1, 1)");
    }
    cluster.runCommand("office", "retire", "hub-1").assertSuccess();
    Waits.waitUntilAsserted(() -> head.execute("INSERT INTO area VALUES (1, 500)"));
    assertThat(cluster.queryLong("hub-1", epochQuery))
        .isGreaterThan(Stamp.REVOCATION_EPOCH_STEP)
        .isLessThan(cluster.queryLong("head", epochQuery));
  }
}
