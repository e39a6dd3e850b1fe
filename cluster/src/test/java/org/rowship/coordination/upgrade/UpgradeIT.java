package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.cluster.ProcessKind.AGENT;
import static org.rowship.cluster.ProcessKind.BOTH;
import static org.rowship.testing.Waits.waitUntilAsserted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.postgres.PostgresServer;
import org.rowship.coordination.membership.Backups;
import org.rowship.coordination.membership.LiveTraffic;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.DependentSteps;
import org.rowship.testing.TestCluster;

/** Upgrades a network of release 0.1.0 office by office. Each test continues the previous one. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UpgradeIT {
  private static final String STORED_STATE =
      """
      SELECT concat_ws(' ', conflict_id, table_name, row_key, losing_row, winning_row, winning_office, kind, state, kept) FROM rowship.conflict
      UNION ALL SELECT item::text FROM item WHERE id < 100
      UNION ALL SELECT rate::text FROM rate
      UNION ALL SELECT event::text FROM event
      UNION ALL SELECT rowship.get_token_status('rate', '{"code": "deleted"}')::text
      UNION ALL SELECT version || md5(encoded) || applied_at FROM rowship.migration ORDER BY 1
      """;

  private static final String CONFLICT_STATES =
      "SELECT string_agg(state, ' ' ORDER BY state) FROM rowship.conflict";
  private static final String ACQUIRE_NEW_KEY =
      "CALL rowship.acquire_token('rate', '{\"code\": \"new\"}', '100s')";

  private static final String SCHEMA =
      LiveTraffic.SCHEMA
          + """
                  ; CREATE UNIQUE INDEX ON item (name);
                  CREATE TABLE rate (code text PRIMARY KEY, price int);
                  CREATE TABLE event (day int, id bigserial, note text, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
                  CREATE TABLE event_all PARTITION OF event DEFAULT
                  """;

  private static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN + "depot-2: {id: 4, parent: hub-1}",
              LiveTraffic.TABLES + "\nrate: {token: true}\nevent: {}",
              SCHEMA)
          .withSeed(
              """
              INSERT INTO item SELECT n, 'seed ' || n FROM generate_series(1, 200) n;
              INSERT INTO rate VALUES ('kept', 0), ('deleted', 0);
              INSERT INTO event (day) SELECT generate_series(1, 5)
              """);

  @RegisterExtension static final DependentSteps steps = new DependentSteps(cluster);

  /** A superseded entry exists only at an office that saw its edit lose. */
  private static final Map<String, String> conflictStatesByOffice = new HashMap<>();

  private static String releasedSettings;
  private static Path dump;
  private static Path baseBackup;
  private static List<String> storedState;

  @BeforeAll
  static void storeEverythingWithReleasedBuild() throws Exception {
    cluster.startReleased();
    cluster.execute(
        "depot-2",
        "CALL rowship.acquire_token('rate', '[{\"code\": \"kept\"}, {\"code\": \"deleted\"}]', '100s')");
    cluster.execute(
        "depot-2", "DELETE FROM rate WHERE code = 'deleted'; DELETE FROM event WHERE day = 1");
    cluster.cutLink("depot-1");
    for (String office : List.of("head", "depot-1")) {
      cluster.execute(office, "UPDATE item SET name = '%s ' || id WHERE id <= 3".formatted(office));
    }
    cluster.execute(
        "head",
        "DELETE FROM item WHERE id IN (3, 4); UPDATE item SET name = 'duplicate' WHERE id = 5");
    cluster.execute("depot-1", "UPDATE item SET name = 'duplicate' WHERE id = 6");
    applyReleasedMigration("ALTER TABLE item ADD priority int DEFAULT 7");
    cluster.healLink("depot-1");
    cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.conflict", 4);
    cluster.execute(
        "head",
        "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE row_key = '{\"id\": 1}'");
    cluster.runReleasedCommand("wait").assertSuccess();
    storedState = cluster.queryStrings("depot-2", STORED_STATE);
    for (String office : cluster.getOfficeNames()) {
      conflictStatesByOffice.put(office, cluster.queryString(office, CONFLICT_STATES));
    }
    releasedSettings =
        Files.readString(cluster.getOffice("depot-1").getDirectory().resolve("office.yaml"));
    dump = new Backups(cluster, "depot-2").createDump();
    baseBackup = new Backups(cluster, "depot-1").createBaseBackup();
  }

  @AfterAll
  static void destroyCluster() throws IOException {
    cluster.close();
  }

  @Test
  @Order(1)
  void offlineOfficeOpensAllThatItStored() throws Exception {
    cluster.cutLink("depot-2");
    long segmentCount = countSegments("depot-2");
    cluster.execute("depot-2", "UPDATE item SET name = 'unshipped' WHERE id = 101");
    waitUntilAsserted(() -> assertThat(countSegments("depot-2")).isGreaterThan(segmentCount));
    cluster.kill("depot-2", AGENT);
    cluster.execute(
        "depot-2",
        "UPDATE item SET name = 'outbox' WHERE id = 102; DELETE FROM item WHERE id = 104");
    Path settingsFile = cluster.getOffice("depot-2").getDirectory().resolve("office.yaml");
    Files.writeString(settingsFile, "# A comment.\r\n", StandardOpenOption.APPEND);
    String settings = Files.readString(settingsFile);
    for (String view :
        List.of(
            "conflict",
            "office_status",
            "network_status",
            "status_problem",
            "token_wait",
            "discarded_value")) {
      cluster.execute("depot-2", "CREATE VIEW own_%1$s AS TABLE rowship.%1$s".formatted(view));
    }

    cluster.executeAsAdmin(
        "depot-2",
        "ALTER TABLE public.item SET (fillfactor = 50); INSERT INTO rowship.original_fillfactor VALUES ('public.item', 90, 50)");
    cluster.execute(
        "depot-2",
        """
        CREATE FUNCTION call_routines() RETURNS void LANGUAGE sql RETURN (SELECT rowship.resolve_conflict(rowship.next_key(), 'winner')
          FROM rowship.get_row_status('rate', '{}'), rowship.get_token_status('rate', '{}'))
        """);

    upgradeAgent("depot-2");

    assertThat(cluster.queryStrings("depot-2", STORED_STATE)).isEqualTo(storedState);
    assertThat(
            cluster.queryString(
                "depot-2", "SELECT reloptions FROM pg_class WHERE relname = 'item'"))
        .isEqualTo("{fillfactor=90}");
    assertThat(Files.readString(settingsFile))
        .isEqualTo(settings.replace("format: 1", "format: 5"));
    cluster.execute("depot-2", "UPDATE rate SET price = 1; INSERT INTO rate VALUES ('deleted', 1)");
    for (String command : List.of("status", "doctor")) {
      assertThat(cluster.runCommand(command, "--office", "depot-2").stdout())
          .contains("rowship upgrade", "DDL guard");
    }
    PostgresServer server = cluster.getOffice("depot-2").getServer();
    runUpgradeCommand("depot-2", server.getApplicationUrl()).assertFailure("superuser");
    runUpgradeCommand("depot-2", cluster.getOffice("head").getServer().getAdminUrl())
        .assertFailure("another database");
    runUpgradeCommand("depot-2", server.getAdminUrl()).assertSuccess();
    waitUntilAsserted(
        () ->
            assertThat(cluster.runCommand("status", "--office", "depot-2").stdout())
                .contains("0.5.0")
                .doesNotContain("its upgrade needs a superuser"));
  }

  @Test
  @Order(2)
  void interruptedUpgradeContinuesWhileApplicationsWrite() throws Exception {
    cluster.execute("hub-1", ACQUIRE_NEW_KEY);
    try (LiveTraffic traffic = new LiveTraffic(cluster, "head", "hub-1", "depot-1")) {
      try (Connection blocker = cluster.connect("hub-1")) {
        blocker.setAutoCommit(false);
        int pid =
            Sql.queryOne(
                blocker,
                "SELECT pg_backend_pid() FROM item WHERE id = 103 FOR UPDATE",
                row -> row.getInt(1));
        cluster.execute("head", "UPDATE item SET name = 'unapplied' WHERE id = 103");
        cluster.waitUntilValue("depot-1", "SELECT name FROM item WHERE id = 103", "unapplied");
        assertReleasedSqlWorksDuringUpgrade("hub-1");
        waitUntilAsserted(
            () ->
                assertThat(cluster.runCommand("status", "--office", "hub-1").toString())
                    .contains("upgrade", "process " + pid));
        cluster.kill("hub-1", AGENT);
        cluster.execute(
            "hub-1",
            "DELETE FROM item WHERE id = 105; INSERT INTO item (id) VALUES (4); DELETE FROM event WHERE day = 2");
      }
      upgradeAgent("hub-1");
      cluster.healLink("depot-2");
      waitUntilAsserted(
          () ->
              assertThat(cluster.readAgentLog("hub-1"))
                  .contains(
                      "office 1 has a release before 0.3.0",
                      "office 3 has a release before 0.3.0"));
      waitUntilReleases("depot-2", "0.1.0", "0.5.0", "0.1.0", "0.5.0");
      cluster.upgradeOffice("head");
      cluster.upgradeOffice("depot-1");
      traffic.assertDelivered();
    }
    cluster.execute(
        "hub-1", "INSERT INTO item (id) VALUES (105); INSERT INTO event VALUES (1, 1), (2, 2)");
    assertThat(
            cluster.queryStrings(
                "head", "SELECT name FROM item WHERE id BETWEEN 101 AND 104 ORDER BY id"))
        .containsExactly("unshipped", "outbox", "unapplied");
    assertThat(
            cluster.queryStrings(
                "hub-1",
                "SELECT _version FROM item WHERE id IN (4, 105) UNION ALL SELECT _version FROM event WHERE day <= 2"))
        .as("versions that continue from tombstones")
        .containsExactly("3", "3", "3", "3");
  }

  @Test
  @Order(3)
  void storedTokensAndConflictsWork() throws Exception {
    cluster.applyMigration("ALTER TABLE event RENAME note TO remark").assertSuccess();
    for (String office : cluster.getOfficeNames()) {
      cluster.execute(office, "CALL rowship.acquire_token('rate', '{\"code\": \"kept\"}', '100s')");
      cluster.execute(office, "UPDATE rate SET price = price + 1 WHERE code = 'kept'");
    }
    cluster.waitUntilConverged();
    cluster.runCommand("verify").assertSuccess();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryString(office, CONFLICT_STATES))
          .as(office)
          .startsWith("open open open resolved")
          .isEqualTo(conflictStatesByOffice.get(office));
    }
  }

  @Test
  @Order(4)
  void upgradedSchemaEqualsAFreshOne() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(office, "SELECT rowship.get_outdated_offices()", "{}");
    }
    cluster.deleteDisk("depot-1");
    cluster.start("depot-1", BOTH);
    cluster.waitUntilValue("depot-1", "SELECT has_rows::text FROM rowship.local_state", true);
    cluster.waitUntilConverged();
    Path freshSchema = SchemaDump.dumpSchema(cluster, "depot-1");
    new Backups(cluster, "depot-1").restoreBaseBackup(baseBackup);
    // The backup has the agent's earlier password.
    Files.writeString(
        cluster.getOffice("depot-1").getDirectory().resolve("office.yaml"), releasedSettings);
    cluster.start("depot-1", BOTH);
    cluster.runCommand("upgrade", "--office", "depot-1").assertSuccess();
    cluster.waitUntilConverged();
    assertThat(SchemaDump.dumpSchema(cluster, "depot-1")).hasSameTextualContentAs(freshSchema);
  }

  @Test
  @Order(5)
  void restoredDumpIsUpgraded() throws Exception {
    new Backups(cluster, "depot-2").restoreDump(dump);
    cluster.execute("depot-2", "UPDATE item SET name = 'restored' WHERE id = 106");
    cluster.start("depot-2", AGENT);
    cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 106", "restored");
    cluster.waitUntilConverged();
    cluster.runCommand("verify").assertSuccess();
  }

  @Test
  @Order(6)
  void newerFormatIsRefused() throws Exception {
    cluster.kill("depot-2", AGENT);
    cluster.executeAsAdmin("depot-2", "UPDATE rowship.local_state SET format_version = 6");
    Path schema = SchemaDump.dumpSchema(cluster, "depot-2");
    for (String command : List.of("run", "upgrade")) {
      cluster.runCommand(command, "--office", "depot-2").assertFailure("format 6, which is newer");
    }
    assertThat(SchemaDump.dumpSchema(cluster, "depot-2")).hasSameTextualContentAs(schema);
    assertThat(cluster.queryLong("depot-2", "SELECT format_version FROM rowship.local_state"))
        .isEqualTo(6);
  }

  /** A reader such as pg_dump keeps the tables at format 1, after the routines were replaced. */
  private static void assertReleasedSqlWorksDuringUpgrade(String office) throws Exception {

    try (Connection reader = cluster.connect(office)) {
      Sql.execute(reader, "BEGIN; LOCK item, rate, event IN ACCESS SHARE MODE");
      cluster.kill(office, AGENT);
      cluster.start(office, AGENT);
      cluster.waitUntilValue(office, "SELECT format_version FROM rowship.local_state", 5);
      cluster.execute(office, ACQUIRE_NEW_KEY);
      cluster.execute(
          office,
          """
          BEGIN;
          INSERT INTO rate VALUES ('new', 1); UPDATE rate SET price = 2 WHERE code = 'new'; DELETE FROM rate WHERE code = 'new';
          SELECT rowship.get_token_status('rate', '{"code": "new"}'), rowship.get_row_status('item', '{"id": 1}'), rowship.get_row_status('item', '{"id": 4}');
          TABLE rowship.conflict; TABLE rowship.token_wait; TABLE rowship.office_status; TABLE rowship.discarded_value;
          SELECT rowship.resolve_conflict(conflict_id, 'loser') FROM rowship.conflict WHERE state = 'open';
          ROLLBACK
          """);
      assertThatThrownBy(() -> cluster.execute(office, "UPDATE rate SET price = 9"))
          .extracting("SQLState")
          .isEqualTo("RS001");
    }
  }

  private static void upgradeAgent(String office) throws IOException {
    cluster.kill(office, AGENT);
    int offset = cluster.readAgentLog(office).length();
    cluster.start(office, AGENT);
    waitUntilAsserted(
        () ->
            assertThat(cluster.readAgentLog(office).substring(offset))
                .containsAnyOf("is complete", "ERROR"));
    assertThat(cluster.readAgentLog(office).substring(offset)).contains("is complete");
    cluster.waitUntilValue(
        office,
        "SELECT release FROM rowship.office_status WHERE office = '" + office + "'",
        "0.5.0");
  }

  private static CommandResult runUpgradeCommand(String office, String url) throws IOException {
    return cluster.runCommand("upgrade", "--office", office, "--database", url);
  }

  private static void applyReleasedMigration(String script) throws IOException {
    Path file = Files.writeString(cluster.getDirectory().resolve("released.sql"), script);
    cluster
        .runReleasedCommand("schema", "apply", file.toString(), "--assume-current")
        .assertSuccess();
  }

  private static void waitUntilReleases(String office, String... expected) {
    waitUntilAsserted(
        () ->
            assertThat(
                    cluster
                        .runCommand("status", "--json", "--office", office)
                        .parseJson()
                        .findValuesAsText("release"))
                .containsExactly(expected));
  }

  private static long countSegments(String office) throws SQLException {
    return cluster.queryLong(office, "SELECT count(*) FROM rowship.segment");
  }
}
