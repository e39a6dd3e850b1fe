package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.cluster.ProcessKind.AGENT;
import static org.rowship.cluster.ProcessKind.BOTH;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.rowship.coordination.membership.Backups;
import org.rowship.coordination.membership.LiveTraffic;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** The steps that the upgrades from formats 2 to 4 share. */
final class UpgradeSteps {
  /** The public views, on each of which depot-1 gets a view with the prefix {@code own_}. */
  static final List<String> VIEWS =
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

  private UpgradeSteps() {}

  static TestCluster createCluster() {
    return new TestCluster(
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
  }

  /**
   * Stores tokens, conflicts and a migration with the released build. Returns a dump of depot-1.
   */
  static Path storeHistory(TestCluster cluster) throws Exception {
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
    Path file =
        Files.writeString(
            cluster.getDirectory().resolve("released.sql"),
            "ALTER TABLE item ADD priority int DEFAULT 7");
    cluster.runReleasedCommand("schema", "apply", file.toString()).assertSuccess();
    cluster.runReleasedCommand("wait").assertSuccess();
    return new Backups(cluster, "depot-1").createDump();
  }

  /** Depot-1 must have no link. It keeps unshipped edits of the items 101 and 102. */
  static void upgradeOfflineDepot(TestCluster cluster) throws Exception {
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
        .contains("format: 5");
  }

  /** Interrupts the upgrade of the head office while applications write, and completes it. */
  static void upgradeHeadInTwoAttempts(TestCluster cluster) throws Exception {
    try (LiveTraffic traffic = new LiveTraffic(cluster, "head", "hub-1", "depot-1")) {
      try (Connection reader = cluster.connect("head")) {
        Sql.execute(reader, "BEGIN; LOCK item, rate, event IN ACCESS SHARE MODE");
        cluster.kill("head", AGENT);
        cluster.start("head", AGENT);
        cluster.waitUntilValue("head", "SELECT format_version FROM rowship.local_state", 5);
        // The earlier triggers now call the current routines.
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

  static void useTokensMergesAndMigrations(TestCluster cluster) throws Exception {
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
  }

  /** Rebuilds {@code office}, which has been upgraded. */
  static void assertSchemaEqualsAFreshOne(TestCluster cluster, String office) throws Exception {
    cluster.waitUntilConverged();
    Path upgradedSchema = SchemaDump.dumpSchema(cluster, office);
    cluster.deleteDisk(office);
    cluster.start(office, BOTH);
    cluster.waitUntilValue(office, "SELECT has_rows::text FROM rowship.local_state", true);
    cluster.waitUntilConverged();
    assertThat(upgradedSchema).hasSameTextualContentAs(SchemaDump.dumpSchema(cluster, office));
  }

  static void restoreAndUpgradeDepot(TestCluster cluster, Path dump) throws Exception {
    new Backups(cluster, "depot-1").restoreDump(dump);
    cluster.execute("depot-1", "UPDATE item SET name = 'restored' WHERE id = 106");
    cluster.upgradeOffice("depot-1");
    cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 106", "restored");
    cluster.waitUntilConverged();
    cluster.runCommand("verify").assertSuccess();
  }
}
