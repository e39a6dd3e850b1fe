package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.database.Sql;
import org.rowship.testing.DependentSteps;
import org.rowship.testing.LoginRoles;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** An upgrade repairs what release 0.2.0 let any role do. Each test continues the previous one. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PrivilegeUpgradeIT {
  private static final String HEAD = "head";
  private static final String HUB = "hub";

  private static final String KEEP_LOSER =
      "SELECT rowship.resolve_conflict(conflict_id, 'loser') FROM rowship.conflict WHERE row_key = '{\"id\": %s}'";

  private static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\nhub: {id: 2, parent: head}",
              "document: {}\nrate: {token: true}\nzone: {token: true}",
              """
              CREATE TABLE document (id int PRIMARY KEY, content bytea);
              CREATE TABLE rate (id bigint PRIMARY KEY, price int);
              CREATE TABLE zone (code text PRIMARY KEY)
              """)
          .withSeed("INSERT INTO document SELECT generate_series(1, 3), 'seed'");

  @RegisterExtension static final DependentSteps steps = new DependentSteps(cluster);

  @BeforeAll
  static void createConflictsWhileAnOfficeIsInvited() throws Exception {
    cluster.startReleased(ReleasedVersion.FORMAT_2);
    LoginRoles.createRole(cluster, "reader", "");
    cluster.cutLink(HUB);
    cluster.execute(HEAD, "UPDATE document SET content = 'small'");
    cluster.execute(
        HUB,
        """
        UPDATE document SET content = 'first';
        UPDATE document SET content = convert_to(repeat('x', CASE id WHEN 3 THEN 1 ELSE 17000000 END), 'UTF8')
        """);
    cluster.healLink(HUB);
    cluster.waitUntilValue(HEAD, "SELECT count(*) FROM rowship.conflict", 3);
    cluster
        .runReleasedCommand(
            "office",
            "invite",
            "depot",
            "--id=9",
            "--parent=head",
            "--output=" + cluster.getDirectory().resolve("depot.invitation"))
        .assertSuccess();
    cluster.execute(HEAD, KEEP_LOSER.formatted(1) + ";" + KEEP_LOSER.formatted(3));
    forgeReplacedRow();
    cluster.execute(
        HEAD,
        "CREATE TRIGGER \"RI_ConstraintTrigger_c_0\" AFTER UPDATE ON rate FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()");
  }

  @AfterAll
  static void destroyCluster() throws IOException {
    cluster.close();
  }

  private static void forgeReplacedRow() throws SQLException {
    LoginRoles.execute(
        cluster,
        HEAD,
        "reader",
        "INSERT INTO rowship.new_replaced_row VALUES (%s, 1, 0, 1, 'loser', 1, 1, now(), 99, 99, now(), '{}')"
            .formatted(cluster.queryLong(HEAD, "SELECT min(conflict_id) FROM rowship.conflict")));
  }

  /** Renews the request, as a waiting call does, until {@code assertion} passes. */
  private static void requestHold(
      Connection session, String table, String keys, Waits.Assertion assertion)
      throws SQLException {
    int holdId =
        Sql.queryInt(session, "SELECT rowship.create_token_hold(?::regclass, false, now())", table);
    Sql.call(session, "SELECT rowship.add_token_hold_keys(?, %s)".formatted(keys), holdId);
    long requestId = Sql.queryLong(session, "SELECT rowship.request_token_hold(?)", holdId);
    Waits.waitUntilAsserted(
        () -> {
          Sql.update(
              session,
              "UPDATE rowship.token_request SET expires_at = DEFAULT WHERE request_id = ?",
              requestId);
          assertion.run();
        });
  }

  private static String countTombstones(String table) throws SQLException {
    return "SELECT count(*) FROM rowship.tombstone_"
        + cluster.queryLong(
            HEAD,
            "SELECT table_id FROM rowship.replicated_table WHERE relation = ?::regclass",
            table);
  }

  @Test
  @Order(1)
  void officeThatAnInvalidKeyHasBlockedRecovers() throws Exception {
    try (Connection zoneSession = cluster.connectAsAdmin(HUB);
        Connection rateSession = cluster.connectAsAdmin(HUB)) {
      requestHold(
          zoneSession,
          "zone",
          "jsonb_build_array(jsonb_build_object('code', repeat('x', 20000)), '{\"code\": \"valid\"}'::jsonb)",
          () -> assertThat(cluster.queryLong(HUB, countTombstones("zone"))).isEqualTo(2));
      requestHold(
          rateSession,
          "rate",
          "'[{}]'",
          () -> assertThat(cluster.queryLong(HEAD, countTombstones("rate"))).isOne());
      Waits.waitUntilAsserted(
          () -> assertThat(cluster.readAgentLog(HUB)).contains("replication stopped"));
    }
    cluster.execute(HEAD, "INSERT INTO document VALUES (4)");

    cluster.upgradeOffice(HUB);
    cluster.upgradeOffice(HEAD);
    cluster.waitUntilValue(HUB, "SELECT count(*) FROM document", 4);

    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryLong(office, countTombstones("rate"))).isZero();
      assertThat(cluster.queryLong(office, countTombstones("zone"))).isOne();
    }
  }

  @Test
  @Order(2)
  void triggerWithAReservedNameIsRenamed() throws SQLException {
    assertThat(cluster.queryString(HEAD, "SELECT tgname FROM pg_trigger WHERE tgname ~ '_c_0$'"))
        .isEqualTo("ARI_ConstraintTrigger_c_0");
  }

  @Test
  @Order(3)
  void replacedRowsNeedThePrivilegeAndKeepTheSizeLimit() throws SQLException {
    assertThatThrownBy(PrivilegeUpgradeIT::forgeReplacedRow)
        .hasMessageContaining("needs SELECT and UPDATE");
    try (Connection admin = cluster.connectAsAdmin(HEAD)) {
      admin.setAutoCommit(false);
      Sql.execute(admin, KEEP_LOSER.formatted(2));
      assertThat(
              Sql.queryLong(
                  admin,
                  "SELECT length(replaced_row ->> 'content') FROM rowship.conflict WHERE row_key = '{\"id\": 2}'"))
          .isEqualTo(34_000_002);
      assertThat(
              Sql.queryLong(
                  admin,
                  "SELECT count(*) FROM rowship.format1_replaced_row WHERE NOT rowship.is_publishable(row_values)"))
          .as("only the row that 0.2.0 has deferred exceeds the limit")
          .isOne();
      admin.rollback();
    }
  }

  @Test
  @Order(4)
  void oversizedRowStaysWhileTheOthersArePublished() throws Exception {
    cluster.runCommand("office", "retire", "depot").assertSuccess();
    cluster.waitUntilValue(
        HUB, "SELECT string_agg(row_values ->> 'id', ' ') FROM rowship.replaced_row", "3");
    assertThat(
            cluster.queryStrings(
                HEAD,
                "SELECT replaced_row ->> 'id' FROM rowship.conflict WHERE kept = 'loser' ORDER BY 1"))
        .containsExactly("1", "3");
    cluster.waitUntilConverged();
    cluster.runCommand("verify").assertSuccess();
  }
}
