package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.cluster.ProcessKind.AGENT;
import static org.rowship.cluster.ProcessKind.BOTH;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.coordination.membership.Backups;
import org.rowship.coordination.membership.LiveTraffic;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.DependentSteps;
import org.rowship.testing.ReleasedBuild;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Upgrades a network of release 0.2.0 office by office. Each test continues the previous one. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class Format2UpgradeIT {
  private static final String REFUSAL = "has a release before 0.3.0";
  private static final String UPGRADE_PATH =
      "install Rowship 0.4.0 there and run 'rowship upgrade'";
  private static final List<String> VIEWS =
      List.of(
          "conflict",
          "office_status",
          "network_status",
          "status_problem",
          "token_wait",
          "discarded_value");
  private static final String STORED_STATE =
      """
      SELECT concat_ws(' ', conflict_id, table_name, row_key, losing_row, winning_row, winning_office, kind, state, kept) FROM rowship.conflict
      UNION ALL SELECT item::text FROM item UNION ALL SELECT rate::text FROM rate UNION ALL SELECT event::text FROM event
      UNION ALL SELECT rowship.get_token_status('rate', '{"code": "deleted"}')::text
      UNION ALL SELECT version || md5(encoded) || applied_at FROM rowship.migration ORDER BY 1
      """;

  private static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              LiveTraffic.TABLES + "\nrate: {token: true}\nevent: {}\nstock: {}",
              LiveTraffic.SCHEMA
                  + """
                  ; CREATE UNIQUE INDEX ON item (name);
                  CREATE TABLE rate (code text PRIMARY KEY, price int);
                  CREATE TABLE event (day int, id bigserial, note text, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
                  CREATE TABLE event_all PARTITION OF event DEFAULT;
                  CREATE TABLE stock (id int PRIMARY KEY, level int);
                  CREATE FUNCTION rowship_merge(winner stock, loser stock) RETURNS TABLE (level int) LANGUAGE sql STABLE
                    AS 'SELECT greatest(winner.level, loser.level)'
                  """)
          .withSeed(
              """
              INSERT INTO item SELECT n, 'seed ' || n FROM generate_series(1, 200) n;
              INSERT INTO rate VALUES ('kept', 0), ('deleted', 0);
              INSERT INTO event (day) SELECT generate_series(1, 5);
              INSERT INTO stock VALUES (1, 0)
              """);

  @RegisterExtension static final DependentSteps steps = new DependentSteps(cluster);

  private static Path dump;

  @BeforeAll
  static void storeEverythingWithReleasedBuild() throws Exception {
    cluster.startReleased(ReleasedVersion.FORMAT_2);
    cluster.execute(
        "depot-1",
        "CALL rowship.acquire_token('rate', '[{\"code\": \"kept\"}, {\"code\": \"deleted\"}]', '100s')");
    cluster.execute(
        "depot-1", "DELETE FROM rate WHERE code = 'deleted'; DELETE FROM event WHERE day = 1");
    cluster.cutLink("depot-1");
    for (String office : List.of("head", "depot-1")) {
      cluster.execute(office, "UPDATE item SET name = '%s ' || id WHERE id <= 3".formatted(office));
    }
    cluster.execute(
        "head",
        "DELETE FROM item WHERE id IN (3, 4); UPDATE item SET name = 'duplicate' WHERE id = 5");
    cluster.execute("depot-1", "UPDATE item SET name = 'duplicate' WHERE id = 6");
    cluster.healLink("depot-1");
    cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.conflict", 4);
    cluster.execute(
        "head",
        "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE row_key = '{\"id\": 1}'");
    applyReleasedMigration("ALTER TABLE item ADD priority int DEFAULT 7");
    cluster.runReleasedCommand("wait").assertSuccess();
    dump = new Backups(cluster, "depot-1").createDump();
  }

  @AfterAll
  static void destroyCluster() throws IOException {
    cluster.close();
  }

  @Test
  @Order(1)
  void offlineOfficeOpensAllThatItStored() throws Exception {
    // A cut link would deliver the bytes that it holds once it is healed.
    cluster.kill("hub-1", AGENT);
    cluster.execute("depot-1", "UPDATE item SET name = 'unshipped' WHERE id = 101");
    cluster.kill("depot-1", AGENT);
    cluster.execute("depot-1", "UPDATE item SET name = 'outbox' WHERE id = 102");
    for (String view : VIEWS) {
      cluster.execute("depot-1", "CREATE VIEW own_%1$s AS TABLE rowship.%1$s".formatted(view));
    }
    List<String> storedState = cluster.queryStrings("depot-1", STORED_STATE);

    cluster.upgradeOffice("depot-1");

    assertThat(cluster.queryStrings("depot-1", STORED_STATE)).isEqualTo(storedState);
    assertThat(cluster.getOffice("depot-1").getDirectory().resolve("office.yaml"))
        .content()
        .contains("format: 4");
    cluster.execute("depot-1", "UPDATE rate SET price = 1; INSERT INTO rate VALUES ('deleted', 1)");
  }

  @Test
  @Order(2)
  void releasedParentIsRefused() throws Exception {
    cluster.runReleasedCommand("cluster", "start", "hub-1").assertSuccess();
    for (String office : List.of("hub-1", "depot-1")) {
      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.readAgentLog(office))
                  .contains("office 2 " + REFUSAL, UPGRADE_PATH));
    }
    assertThat(cluster.runCommand("status", "--office", "depot-1").stdout())
        .contains("hub-1: it " + REFUSAL, UPGRADE_PATH);
    assertThat(cluster.runCommand("doctor", "--office", "depot-1").stdout())
        .contains("head has 0.2.0, hub-1 has 0.2.0", UPGRADE_PATH);
    assertThat(
            cluster.queryStrings(
                "hub-1", "SELECT id FROM item WHERE name IN ('unshipped', 'outbox')"))
        .isEmpty();
    cluster.runReleasedCommand(listInviteArguments(8)).assertSuccess();
    CommandResult.runRowship(listJoinArguments(8))
        .assertFailure("the parent or the head office " + REFUSAL);
    cluster.runReleasedCommand("office", "retire", "added8").assertSuccess();
  }

  @Test
  @Order(3)
  void officeBehindAHubOfFormat3FailsVerifyAndWait() throws Exception {
    cluster.kill("hub-1", AGENT);
    ReleasedBuild.runRowship(
            ReleasedVersion.FORMAT_3,
            List.of("cluster", "start", "hub-1", "--directory=" + cluster.getDirectory()))
        .assertSuccess();
    cluster.waitUntilValue(
        "head",
        "SELECT string_agg(name, ' ' ORDER BY id) FROM item WHERE id IN (101, 102)",
        "unshipped outbox");
    assertThat(
            cluster
                .runCommand("verify", "--office", "depot-1")
                .assertFailure("Differing rows: 0. Offices not compared: head.")
                .stdout())
        .contains("head was not compared: it " + REFUSAL);
    cluster
        .runCommand("wait", "--office", "depot-1", "--timeout", "5s")
        .assertFailure("head " + REFUSAL);
  }

  @Test
  @Order(4)
  void interruptedUpgradeContinuesWhileApplicationsWrite() throws Exception {
    try (LiveTraffic traffic = new LiveTraffic(cluster, "head", "hub-1", "depot-1")) {
      try (Connection reader = cluster.connect("head")) {
        Sql.execute(reader, "BEGIN; LOCK item, rate, event IN ACCESS SHARE MODE");
        cluster.kill("head", AGENT);
        cluster.start("head", AGENT);
        cluster.waitUntilValue("head", "SELECT format_version FROM rowship.local_state", 4);
        // The triggers of format 2 now call the routines of format 4.
        cluster.execute(
            "head",
            """
            UPDATE item SET name = 'during' WHERE id = 103; DELETE FROM item WHERE id = 104; INSERT INTO item (id) VALUES (4);
            UPDATE item SET id = 1105 WHERE id = 105; INSERT INTO event (day) VALUES (9); DELETE FROM event WHERE day = 2;
            TABLE rowship.conflict; SELECT rowship.get_row_status('item', '{"id": 1}'), rowship.get_token_status('rate', '{"code": "kept"}')
            """);
        cluster.kill("head", AGENT);
      }
      cluster.upgradeOffice("head");
      traffic.assertDelivered();
    }
    assertThat(
            cluster.queryStrings(
                "depot-1",
                "SELECT id FROM item WHERE id IN (4, 104, 105, 1105) OR name = 'during' ORDER BY id"))
        .containsExactly("4", "103", "1105");
  }

  @Test
  @Order(5)
  void releasedOfficeCannotJoin() throws Exception {
    cluster.runCommand(listInviteArguments(9)).assertSuccess();
    ReleasedBuild.runRowship(ReleasedVersion.FORMAT_2, List.of(listJoinArguments(9)))
        .assertFailure("the invited office or its parent " + REFUSAL);
    cluster.runCommand("office", "retire", "added9").assertSuccess();
  }

  @Test
  @Order(6)
  void storedTokensAndMergeFunctionsWork() throws Exception {
    cluster.upgradeOffice("hub-1");
    cluster.waitUntilValue("head", "SELECT rowship.get_outdated_offices()", "{}");
    for (String office : cluster.getOfficeNames()) {
      try (Connection session = cluster.connect(office)) {
        Sql.execute(session, "CALL rowship.acquire_table_tokens('rate', NULL, '100s')");
        Sql.execute(
            session,
            "UPDATE rate SET price = price + 1; INSERT INTO rate VALUES ('%s', 0)"
                .formatted(office));
      }
    }
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "UPDATE stock SET level = 9");
    cluster.execute("head", "UPDATE stock SET level = 1; UPDATE stock SET level = 2");
    cluster.healLink("depot-1");
    cluster.waitUntilValue(
        "hub-1", "SELECT kept FROM rowship.conflict WHERE table_name LIKE '%stock'", "merged");
    cluster.applyMigration("ALTER TABLE event RENAME note TO remark").assertSuccess();
    for (String command : List.of("wait", "verify")) {
      cluster.runCommand(command, "--timeout", "100s").assertSuccess();
    }
    cluster.assertCopiesEqual();
  }

  @Test
  @Order(7)
  void upgradedSchemaEqualsAFreshOne() throws Exception {
    for (String view : VIEWS) {
      cluster.execute("depot-1", "DROP VIEW own_" + view);
    }
    cluster.waitUntilConverged();
    Path upgradedSchema = SchemaDump.dumpSchema(cluster, "depot-1");
    cluster.deleteDisk("depot-1");
    cluster.start("depot-1", BOTH);
    cluster.waitUntilValue("depot-1", "SELECT has_rows::text FROM rowship.local_state", true);
    cluster.waitUntilConverged();
    assertThat(upgradedSchema).hasSameTextualContentAs(SchemaDump.dumpSchema(cluster, "depot-1"));
  }

  @Test
  @Order(8)
  void restoredDumpIsUpgraded() throws Exception {
    new Backups(cluster, "depot-1").restoreDump(dump);
    cluster.execute("depot-1", "UPDATE item SET name = 'restored' WHERE id = 106");
    cluster.upgradeOffice("depot-1");
    cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 106", "restored");
    cluster.waitUntilConverged();
    cluster.runCommand("verify").assertSuccess();
  }

  @Test
  @Order(9)
  void upgradeThatTheReleasedBuildLeftUnfinishedContinues() throws Exception {
    try (TestCluster office = LiveTraffic.createCluster("head: {id: 1}", 3).startReleased()) {
      office.execute("head", "DELETE FROM item WHERE id = 1");
      office.kill("head", AGENT);
      try (Connection reader = office.connect("head")) {
        Sql.execute(reader, "BEGIN; LOCK item IN ACCESS SHARE MODE");
        ReleasedBuild.runRowship(
                ReleasedVersion.FORMAT_2,
                List.of("cluster", "start", "head", "--directory=" + office.getDirectory()))
            .assertSuccess();
        office.waitUntilValue("head", "SELECT format_version FROM rowship.local_state", 2);
        office.kill("head", AGENT);
        office.execute("head", "DELETE FROM item WHERE id = 2");
      }
      office.upgradeOffice("head");
      office.execute("head", "INSERT INTO item (id) VALUES (1), (2)");
      assertThat(office.queryStrings("head", "SELECT _version FROM item ORDER BY id"))
          .as("versions that continue from tombstones")
          .containsExactly("3", "3", "1");
    }
  }

  private static String[] listInviteArguments(int id) {
    return new String[] {
      "office",
      "invite",
      "added" + id,
      "--id=" + id,
      "--parent=head",
      "--output=" + cluster.getDirectory().resolve("_invitation-" + id)
    };
  }

  /** The refusal precedes the use of the database, which does not exist. */
  private static String[] listJoinArguments(int id) throws IOException {
    return new String[] {
      "join",
      "--invitation=" + cluster.getDirectory().resolve("_invitation-" + id),
      "--database="
          + cluster
              .getOffice("head")
              .getServer()
              .getAdminUrl()
              .replaceFirst("/\\w+$", "/added" + id),
      "--directory=" + cluster.getDirectory().resolve("_added" + id)
    };
  }

  private static void applyReleasedMigration(String script) throws IOException {
    Path file = Files.writeString(cluster.getDirectory().resolve("released.sql"), script);
    cluster.runReleasedCommand("schema", "apply", file.toString()).assertSuccess();
  }
}
